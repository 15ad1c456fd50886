# Keeping changes instead of rewriting pages

## Problem

At ten times the memory a transaction logged 218 bytes and moved 36,000, on every node. A leaf was read, changed in 60 bytes,
compressed and written again. Replicas spent three of their four cores on that.

A model of the page traffic gave 1.74 reads and 1.74 writes a payment for whole pages, and 1.96 and 0.12 with changes kept
beside their pages. Reads rise because the queues take memory from the cache, and merging reads pages too.

## Where the changes are kept

| Option | Verdict |
|---|---|
| An index into the log, by page | Not built. Applying a queue would take one log read for each change, and the log could not be released until every page was merged |
| Queues in memory only | Not built. The checkpoint could not pass the oldest queued change. At 100 GB a leaf gathers about one change in a turn, so every turn would write every page again |
| Changes written beside each page on disk | Not built. It is still one write for each eviction, and a longer read |
| **Queues in memory, and a journal for each slice** | Kept. A checkpoint appends the new changes in one sequential write, and is then free to move on |

These were decided by arithmetic, and only the last was measured. A journal item names the checksum of the stored page that it
follows, so writing a page cancels its items without touching the journal.

A change is not the log record. It is the part that touches one leaf, about 30 bytes, and the tree applies it
(`tree/leaf_change`). Effects outside pages happen when the record is replayed, whether or not the page is there. A record that
changes several pages, as a split does, has at most one of them queued, so no reader sees half of it.

`models/queued_changes.pml` checks loading, eviction, merging, checkpoints and a crash, with four broken variants.

## Merging

The best page to write is the one with the longest queue. A heap of them would cost memory and time for each change, so the
merger goes round in page order and takes those above the mean. Under even traffic it then meets each page at about twice its
share of the memory, which is what the best order would give.

The first version went through one slice and then the next. All of a slice's pages were rewritten between two checkpoints, and
the old blocks are free only after one, so files doubled: 5.3 GB became 11.2 GB, though the data had grown too. It now takes a stripe of 512 pages from
each slice in turn.

## Which page leaves

Simulated reads for a payment:

| Policy | Reads | |
|---|---|---|
| The old clock | 1.96 | |
| A page earns credit only by being used again in a later turn | 1.88 | Kept |
| And a list of pages that left recently | 1.87 | Not worth its memory |
| A count of uses for every page, cached or not | 1.76 to 1.79 | Not built. It is the next 6% |

## Result

Zipfian writes alone, 42 million accounts, 1 GB a node ([machines and method](asynchronous-reads.md)):

| | 0a899cc | With queues |
|---|---|---|
| Commits a second, before pages were packed | 6,782 | 24,956 |
| Bytes written for a transaction, while merging | 18,000 to 25,000 | 1,700 to 2,000 |
| Disk requests for a payment, on the primary | 4.0 | 1.9 reads and 0.13 writes |
| A replica's cores | 2.6 to 3.0 | 0.1 to 0.2 to replay, and 0.2 to 0.3 to merge |
| Uniform writes a second | 6,024 | 17,790 |

The last four rows include packing. A run of under a minute flatters the second, since nothing is merged until the queues fill.

## Recovery

Recovery loads the journals and queues the log's records, and reads almost no page. At first it queued records again that the
journal already had, which filled the queues and made it wait for the merger: 14 s. Skipping them brought it to 3 to 6.5 s. A standalone
node killed after 100 s at full speed took 7.8 to 11.8 s, which misses the target of 10 and was not profiled.

Checkpoint turns were paced by the log's growth, and the log stands still during recovery. So a node that was killed before it
opened gained nothing. A turn now lasts 2 s until replay reaches the end. Shorter turns would write the same dirty pages over
and over while recovery wants the disk.

## Left

- One thread merges. It kept up at every rate reached here, and will not at several times that.
- Pages are lent to peers with their queues applied and packed again, not as they are stored.
