# Replay: one thread, fed ahead

Twelve replicas share their cores with reports, so the CPU for each transaction matters as much as
the peak rate. Recovery and failover wait for the same code.

## Where the time went

A profile of recovering 2 million of the night's transactions (448 MB of log, 2 million accounts)
put the replay thread at about 2.3 µs each. The largest item was not applying anything: it was
`BufferPool::prefetch`, asking whether each record's page was cached, one cache miss at a time. Log
was read 512 KiB at a time on the same thread, and pages were requested only 256 records ahead.

- Records are now decoded 24 ahead of their turn, and each of the three loads that lead to an entry
  is started a stage before the next needs it. Inserts also fetch the slots that they will move.
- Pages are requested up to 4,096 records ahead, but only for 8 MiB of log after one was missing.
- Old log is read 8 MiB ahead, when opening the log as well as when replaying it.
- The hash map of open writers became a small table indexed by ID.

That recovery went from 6.2 and 6.4 s to 4.0 and 3.6 s on the shared machine, and the thread to about
1.35 µs a transaction. The hottest instructions are now the prefetches themselves. I take that for
page walks under virtualisation, but the machine has no counters to show it.

## Serial against parallel

The parallel version (commit `b7739bc`) follows the design: three workers share the tree pages by
number, a split joins only the workers that it touches, and a floor record joins all. The replay
thread keeps the version store and the snapshot, and runs ahead of the workers.

`bench/time_replay.py` on one quiet 8-core machine, 3 million accounts, three trials each. Baton's
figures include receiving and writing the log, and the CPU is the whole replica's. They were taken
on the tree of `1dce379`, before the parallel version was moved to the commit above.

| | Thousands of transactions a second | µs of CPU each |
|---|---|---|
| Before | 389, 532, 572 | 3.7, 2.8, 2.5 |
| One thread (kept) | 747, 857, 553 | 2.8, 2.7, 3.0 |
| Parallel | 677, 748, 547 | 4.1, 3.5, 5.3 |
| PostgreSQL 18, log already received | 113, 80, 90 | 14.1, 19.4, 16.8 |
| Before, 400 MB of memory | 23, 22, 25 | 134, 144, 128 |
| One thread, 400 MB | 27, 29, 27 | 114, 114, 126 |
| Parallel, 400 MB | 22, 24, 22 | 133, 144, 151 |

Parallel replay was no faster and took about half as much CPU again. Every write has a version, so
its serial part still decodes every record, and the queue's and the transfers' last leaves each
belong to one worker. A replica's whole CPU did not fall with the faster thread, as I had expected:
the same change of mine did nothing for receiving, writing the log or checkpoints.

With a small pool the limit is not replay but pages. Most changes read one page and write another,
and compression and system calls on the pool's threads take the time. A primary with the same memory
does the same work. Sorting a long stretch of log by page would save some of it, but only for a
replica that is already far behind, so I did not build it.

## Recovery whatever the data size

The log behind a checkpoint was bounded, but not the pages that it names: each must be read, if only
to learn that it is new enough. A turn of the checkpoint now also ends after 250,000 changed pages
have been evicted, or sooner if that many are dirty. A node whose data fits in a few gigabytes
reaches neither, so it writes no more than before.

A replica that was killed every 51 s under load showed a second hole: it opened after 2, 4, 5, 8 and
in the end 51 s. The first turn after a start was hurried, but the positions that it noted were
replay's, from the middle of recovery, so its checkpoints gained almost nothing. Turns now stay hurried
until one passes the log that the node opened with. Eleven kills then took 1.6 to 6.9 s each, with no
trend, though at about 31,000 transactions a second instead of 40,000. A lone node never showed this, because its log
does not grow until it has opened.

Redo on demand would open at once at any size. It needs the log since the checkpoint indexed by page
and in memory, over a gigabyte outside any budget, so it was set aside on paper.

## Copying a folder

A copy read one page at a time and sent it uncompressed, in competition with the log. It now has
eight reads in flight and compresses each chunk. Its test of a page that moves during the copy had
stopped catching the removal of the second read, because repair from a peer hid it. It now fails if
repair is entered.
