# Torn pages: copy-on-write against a double-write buffer

The log may not hold whole pages, so something else has to survive a torn page write. In the night,
13 nodes share one disk and each dirties nearly all its pages between checkpoints, so the bytes that
this costs are paid 13 times, beside commits that must stay under 10 ms.

I built both behind `PageStore`:

- **Copy-on-write** (kept). A page is LZ4-compressed and written to free 4 KiB blocks. A map says
  where, and each checkpoint saves the map's changed parts.
- **Double-write** (commit `3b1c53b`). A batch is synced to a ring file, then written in place.

## Numbers

`storage_bench` on the shared 32-core machine, with other builds running (load average 11 to 30).

`--seconds 15 --data-mib 400 --log-mib-a-second 50 --checkpoint-log-mib 256 write-back`: four nodes,
with about the night's total rates. Five alternating runs of each, at nice -20.

| | Copy-on-write | Double-write |
|---|---|---|
| Written, with 200 MiB/s of log | 436–441 MiB/s | 842–895 MiB/s |
| Commit p50, ms | 0.49, 0.44, 0.56, 0.71, 0.64 | 0.55, 0.55, 0.74, 1.20, 1.85 |
| Commit p99, ms | 8.9, 1.2, 11.5, 11.4, 17.2 | 24.6, 2.3, 14.1, 20.6, 11.0 |
| Cores | 1.46–1.57 | 1.43–1.69 |

`--threads 16 --data-mib 1280 --memory-mib 256`, one run of each:

| | Copy-on-write | Double-write |
|---|---|---|
| `read`, pages a second | 83,400 | 75,700 |
| `change`, pages a second | 44,900 | 12,600 |

The p99 figures are mostly the neighbours: one node that wrote almost nothing had a p99 of 12.6 ms at
load 42. The bytes are not noise. The `change` figure flatters copy-on-write somewhat, because my
double-write store takes one batch at a time.

## Why copy-on-write

It writes about a third of the page bytes and needs no sync between checkpoints. Two things that I
had not weighed at first mattered as much:

- The store opens exactly at its checkpoint, so no page is ever ahead of the log on the same disk.
  The double-write store fails the power-cut test, which demands that.
- The checksum is in the map, so a write that the disk lost is an error. In place, the old page is
  still valid.

It costs 10 bytes of memory a page, and up to twice the space when eviction rewrites everything
between two checkpoints.

## Real pages compress less well than the benchmark's

The benchmark's pages take two blocks. The night's 686 MiB of tree pages, at 1.5 million accounts,
compress to 331 MiB, at 20 µs a page, but whole blocks make that 431 MiB: the commonest size is
9 KiB. Packing pages closer would save 23%, but then one page's write shares a block with another's,
and a block is free only when all its pages are. I did not build it.

## Checkpoints as a rolling sweep

Writing every dirty page and then starting again makes recovery replay up to two rounds of log. The
sweep notes a position eight times a turn and commits the one from a turn ago, so it replays 1⅛ for
the same writes, and frees old blocks eight times as often. That is arithmetic; I built only this.

The first version copied a hot page optimistically and fell back to trying its latch. A test whose
two pages were latched nearly all the time took 15.6 s, because the checkpointer almost never found
the gap. It now holds new writers off for one copy after 64 tries, and the whole suite takes 5 s.

## The latch beside its page

Frames were first 16 KiB apart, with latches in a separate array, so every page header fell in the
same few cache sets. The latch is now the cache line before its page. `engine_bench` gave 18.2 and
18.0 µs of CPU a payment before, and 17.7 and 15.4 after, while lookups went from 703 and 745 ns to
849 and 764. At load 50 to 65 that shows nothing either way. I kept it because it is no more code
and has one dependent load fewer.

## Prefetch threads evict too

Replay crawled when the data was larger than memory. A prefetch was dropped when no frame was free,
and one evictor could not write fast enough, so replay did its own reads and writes one at a time.
Now a prefetch thread evicts for itself, and a sixteenth of the pool is kept free instead of a
thirty-second. Recovering 64,000 payments over 600,000 accounts with `memory = "48MB"`, at load 80,
took 16.1 and 17.1 s before, and 8.8 and 7.7 s after. Evicting eight pages at a time instead of two
was no faster (6.7 to 8.9 s) and cost 7 MB more.

## Do the tests notice?

Each of these was broken once, and each made a test fail: reusing the last checkpoint's blocks; not
syncing a slice; not syncing the pages folder; not syncing the log before the checkpoint file;
committing a step early; treating a latched page as clean; not rereading a page that moved during a
folder copy.
