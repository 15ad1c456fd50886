# Keeping a run of 16 pages together on disk

## Problem

A loan is up to 16 neighbouring leaves, and could be one request. It averaged four leaves. We blamed the lender's small buffers, and then holes where leaves were cached.
Neither was it. A count of where each loan's leaves lay showed 3.4 in a place straight after a load, and 1.3 after one round of merging.

Eviction and checkpoints write pages in the order of their frames, which several loading sessions and the free list shuffle. Merging wrote the eighth of the pages with the longest queues, each by itself.
By the disk's formula, 16 leaves of 4.2 kB cost 46 µs in one place and 150 in fifteen.

## What each change gains

The mean number of places that a run is in, from `Runs` in `tests/pages`. Pages there change their size at random, from 4 to 16 kB, which is harsher than any table.

| | After a load | After four rounds of merging, 4 kB sectors | The same with 512-byte sectors, where gaps are filled |
|---|---|---|---|
| Before | 8.0 | 15.2 | 15.6 |
| A dirty page takes its dirty run along | 1.1 | 15.2 | 15.5 |
| And the merger takes even runs whole | 1.1 | 4.9 | 12.6 |
| And a run looks for a hole that fits | 1.1 | 4.1 | 6.6 |
| Queued bytes merged for each page written, against before | | 0.84 | 0.95 |

In the night, with 5 million accounts and two page servers of 96 MB, one run each. The second was made before the fix below.

| Leaves in one place | After the load | After 13,000 merges on a server | Files against live pages |
|---|---|---|---|
| Before | 3.4 | 1.3 | 1.25, after 18,000 merges |
| All three | 10.3 | 8.5 | 1.17 |

## The rules, and what lost

- **A run goes along only if 12 of its other pages are dirty, and unchanged for 2 MB of log.** Without that, a checkpoint could write a hot table's pages up to 16 times in a turn.
  Taking only pages that were never stored would have missed bulk updates and reused pages.
- **A run is even if all but two of its pages have 128 bytes queued.** It is then judged by its mean. With m changes for a page on average, page by page writes once in 2m + 1 changes, and run by run
  once in 2m. That is 3% more writes at 15 and a third more at 1.5, which is 3 TB on 64 GB. There no run is even, so merging is as it was, and scatters.
- **A run looks for a hole that fits all of it, a half or a quarter, and never grows the file for that.** Growing would give fewer pieces, and break the promise of a sixth for gaps.
- Reading single sectors was [tried before](cpu-of-a-payment.md), and is no quicker.

## What went wrong

The first merger wrote 1.8 times as many pages for the same changes. Many pages of a run pass the length at which a queue cannot wait, at about the same time, and each called for the
whole run again while the first call was still being read. Only the count of bytes queued showed it, since the layout looked better for it: 2.9 and 3.9 places. The merger now remembers what is under way.

The time of a load was not measured by itself.
