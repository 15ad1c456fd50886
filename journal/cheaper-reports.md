# Cheaper reports and dumps, and fewer bytes read

## Problem

In [three runs in a row](where-the-time-goes.md#three-runs-in-a-row) reports fell by 28%, while the page servers read more each time. A full copy read 0.40 of 0.5.0's bytes, against a target of 0.35.
A cached dump took 1.2 to 1.3 of its CPU, against 1.15.

## Method

All of this was counted on three cores of an overloaded machine, whose speed moved by a third within a minute, and which has no counter of instructions. So old and new mostly ran **side by side on one core**,
as two borrowing replicas of one cluster at a twentieth of the night's size. Pairs that should be equal still differed by several percent, and by far more when the clients could not keep a replica busy.
Shares of a profile were steadier. [The final counts](../docs/performance.md#reports-beyond-memory) are in the manual.

## Why page servers read more from run to run

Each run begins with a restart, and **[a node with queued changes ignored its list of hot pages](bugs/hot-pages-ignored-beside-queues.md).** That took four tries to see.
The figures are the page servers' reads in the first 12 s after a restart, on data of 5.5 million transactions. Each row adds to the one above.

| Guess | Change | MB a second |
|---|---|---:|
| | None | 44, 47 |
| The clock ignores a reloaded page's first use | That use counts | 48 |
| Small pages that were used once crowd the list | Only those used again are hot | 50, 50 |
| The clock starts at the hot pages' frames | They get their credit back | 48 |
| The pages read were a multiple of 256, which is the batch of the sweep in the files' order | The list is used | **8** |

Three changes that made no difference at all should have said sooner that the code did not run. They were kept, but **none has shown a gain by itself.** On young data, with and without the first and third, one run each read
9.1 and 8.2 kB for a report in its first two windows together. With the list from just after a load it was 35.8 and 30.7, so there they may cost a little.

## CPU

| Change | By itself |
|---|---|
| A thread uses its freed small blocks again first (`cli/small_blocks.h`). mimalloc hands out the rest of a page before them, so nearly every allocation missed the CPU's cache | `malloc` fell from 4.1% of a statement to 2.4. In one pair each, a statement took 0.98, `newest_holds` 0.95, a summary 0.96 and `recent_activity` 1.01 |
| The row cache takes each step for all keys before the next, and matches tags eight at a time | From 7.5% of a statement to 4.7 |
| The choice to borrow a row prefetches its three tables | Not shown. `find_leaves` rose from 2.2% to 3.5, since it now takes misses that others did |
| Excerpts use the stored pages' checksum function, which has wider vectors | Not measured. The hash was 2% of a summary at each end |
| A table with many new groups searches once, and groups are finished by columns | Not shown. They were 27% of `recent_activity`, and three replicas took 439, 394 and 391 µs with neither this nor the first change, with the first, and with both |
| All of those, on aged data | The mix took 1.01 and 0.97, and statements 0.92 |
| A dump reads a column that is apart in one pass, and sends from its own buffer | From 1.33, 1.28 and 1.13 of 0.5.0's CPU to 1.06, 1.09 and 1.10. In the profile the first saved about 4% and the second 2.6 |

So a report is a few percent cheaper, and **statements still grow as they did.** Their profile is flat, and mostly misses of the CPU's cache.

| Not built | Why |
|---|---|
| Taking a scan's first leaf as an excerpt, so that cold index leaves stay out of the pool | By arithmetic it saves 2.5% of a statement, but a fifth more of them would wait for a loan |
| A row cache of a quarter of the pool | By arithmetic a tenth fewer loans at full size, and 1% of a replica. A twentieth of the size cannot show it |
| Prefetching before borrowed rows are added to that cache | Adding is 7% of an aged statement, and about half of that could go |
| Folding overlays sooner | By arithmetic the best time is after five changes, and it is near that now |

## Reading by sectors

A stored leaf of 3.5 kB mostly lies across two blocks of 4 kB. Reads now go by sectors where the file system takes them. For the night's mix without a dump, a lookup's read fell from 7.1 and 7.8 kB to 4.8 and 4.1.
That is what the block layer is asked for. A disk with physical sectors of 4 kB, as this one says it has, still reads those inside, and [such reads were no quicker here](cpu-of-a-payment.md#fewer-reads-for-payees). So it helps where bytes are the limit.

## The disk's load as the data ages

`--size 5gb-on-disk` with one more replica, which borrows. Each column is the mean of five windows of 30 s in one run. The older one's first window, after the restart, is left out.

| The page servers | After 0.2 to 0.5 million transactions, like minute 3 | After 5.8 million, like minute 48 | Ratio |
|---|---:|---:|---:|
| Reads a second, and their MB | 252; 7.3 | 401; 9.1 | |
| Writes a second, and their MB | 100; 1.2 | 126; 1.6 | |
| Their load, times 20 | 0.132 | 0.175 | **1.32** |
| With the full size's logs, by arithmetic | 0.24 | 0.28 | 1.18 |

The ageing ran longer than the 30 minutes that were meant, and the young run committed only 1,479 of its 2,000 a second. The older one had none of the changes to reloading. **So the target of 1.2 is not shown to hold.**
These servers give 77% of their memory to the pool, against 94% at full size, so the data outgrows them sooner. Runs of 30 s with checks between them gave 1,210 reads a second on the aged data, since the checks disturb the caches.
