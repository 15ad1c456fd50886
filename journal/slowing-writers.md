# Slowing writers in place of stopping them

## Problem

At 100 GB with 18 GB free, writes ran at 40,700 a second for 30 s and then stopped for 49 s. No node logged why. 1.6 million
transactions, which log 380 MB, grew the page files by 9 GB. The causes were read from the code, and the last was then met at a small size.

| Cause | Change |
|---|---|
| A frame listed its changes only once the pool had evicted. In a large cache each change of 60 bytes made a whole page dirty, and 16 KiB of debt | A pool of over 4,096 pages lists from the start |
| Debt was paid only when a whole checkpoint ended, so writers had full speed and then none | A page is paid at the next commit, and a hurried checkpoint commits along the way. That also frees old blocks |
| The only way to slow a writer was to stop it | `pages/throttle.h` |
| A follower's lead for its primary fell 70 times as fast as the log rose, so the limit went backwards | The lead is used up by the time that replay slows, and then rises with it |
| The merger took a node for quiet if it queued little. With changes kept in frames, a busy one does | It counts the log too, and a quiet node drains only queues that are few or take much memory |

The last undid the first: page servers wrote 1.49 pages a transaction, and merging was 64% of their CPU (8 million accounts, 700 MB each).
In a run that the merger left alone they wrote 0.012.

## The throttle

| Option | Verdict |
|---|---|
| A delay that grows with the debt, as `log/brake.h` has | Not built. The right delay depends on the number of clients and on what each change costs |
| A gate that opens at the right rate, which writers poll | Not built. Among 512 sessions some would miss the opening many times, and with rows locked |
| What is left must last a fixed second | Not built. A disk with 1 MiB to spare would allow 30 pages a second, though its checkpoints take 20 ms |
| **What is left must last as long as the last wait for a commit, or this one so far. Each writer sleeps once** | Kept. In simulated time a writer ten times too fast settles within 60% of the right rate in every tenth of a second |

A transaction sleeps before its first change, when it has no lock. Later changes sleep only past 40 ms, which a load reaches.

## Result

A standalone node with 3 million accounts, 4 GB of memory and 300 MB free on a tmpfs, on a loaded machine. Single runs of unthrottled payments:

| | Payments | Pages written | Page files | Longest gap between commits |
|---|---|---|---|---|
| f62dace | 64,000 | 130,251 | 390 to 559 MB | 549 ms, and three more over 230 |
| Now | 64,000 | 10 | 359 MB throughout | 12 ms |
| Now, with 420 MB free | 560,000 | 24,710 | 359 to 501 MB, with the new rows | 24 ms |

Neither later run came to slow a writer, so that gain is from listing changes. Only tests have shown the throttle.

At a tenth of the size, 20,000 transactions a second for 30 s beside reports and the dump, the page files grew to 1.14 times.
The stall was not run again at 100 GB.

A commit first paid only for the checkpointer's own pages. Those that were merged or evicted stayed debt for a whole turn, up to 4.5 GB. On 13 machines a primary then logged
that it was slowed for its voters' disks, which had 19 GB free before a check's temporary files. That is the likely cause, by arithmetic. Now every written page counts.

Files that are rewritten at random still grew by two fifths, until [their gaps were filled](filling-gaps.md).

## No delay under a latch

A primary with page servers also slept in `BufferPool::create`, for up to a second, while they were far behind. Its caller had a leaf latched and a version lane locked,
so readers of that leaf and every writer on that lane waited too, and no wait had a name. This was found by reading.

| Option | Verdict |
|---|---|
| Drop that sleep, since the throttle watches the same limit | No. The throttle delays a change by at most 80 ms, so 1,024 writers would still make 12,800 a second |
| Stop at the gate until they catch up | No. A limit that went stale would stop writes for good |
| **The same bounded wait, at the gate** | Kept. It is now interruptible too |

`runtime/delay.h` lists every reason, and each has its own wait event. Write guards count a task's latches, and the gate checks that count on every pass,
so a breach fails in an ordinary test. Two waits remain under a latch, because a change cannot be split there: for a free frame (`DataFileWrite`), and for room in the log's buffer (`WALBufMapping`).
