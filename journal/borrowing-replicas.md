# Replicas that store nothing

## Problem

A customer had to choose between thirteen full copies and page servers for every node. And in the night on page servers, twelve replicas
wrote the whole log to disk, 114 MB/s between them, only to read it back from memory. Their twelve cores were the limit, and replay had 2.8 of them.

A node that keeps no pages already existed. What was missing was a log without files, a way to start without a checkpoint, and lenders that are not page servers.

## The log

| Option | Outcome |
|---|---|
| The whole folder on a disk in memory | Rejected on paper. The log would be held twice, in segments of 16 MiB, with a writer, seals and a housekeeper that do nothing useful. Temporary files would go there too |
| Write to disk only when someone falls behind | Rejected on paper. It keeps every failure of a disk, for a case that another node's disk already covers |
| **Only the ring** | Chosen. The appender counts what it takes as durable, and waits if replay is half a ring behind |

No hold keeps anything in such a log, so a relay's child can fall out of it. Before, that meant a place as the primary's guest, two at a time.
After a load all would queue there. So a borrowing replica is now the guest of any node with log on disk, and of the primary last.

They could at first also be children of full copies. After a failover among 1,000 they took every such seat, and four of six spare copies got no place at all.

The folder still has a control file and the one checkpoint that it started from, so it opens like any other. It is emptied at each start.

## Joining

A copy starts at the source's last checkpoint, which on a full copy is up to a gigabyte behind. But a checkpoint has to be stored only so that its pages are.
A node without pages needs just replay's state, which any node can give for its newest position. So the parent gives that, and no log at all.
The primary's is at its appended end, and is held back until that is saved.

## Lenders

| Option | Outcome |
|---|---|
| Every full copy, by the usual cost | Rejected on paper. The hedge after four times the usual wait would send the overflow to the primary just when the cluster is busy |
| Never the primary | A cluster of two voters, or a page that only the primary has whole, would fail reads that it could serve |
| **The primary after 0.5 s** | Chosen. Until then it has no line either, since a thousand borrowers would cost it two thousand threads |

We had counted on each borrower's own list of members. With 1,000 on real machines, about 700 had yet to read it, knew only the voters, and overloaded those:
the primary sent 150 MB/s, and commits took 11 s. A borrower now asks a voter whom to borrow from, as a replica asks who can share a query.

## What was left as it was

- `never_votes` does not imply borrowing, even beside page servers. Such a replica's log may be what `baton recover` needs at a distant site, and an upgrade must not erase it.
- At cluster version 5 the node refuses to start. A primary of 0.5.0 would send others to copy it.
- A lender's proof cannot be checked once the borrower's log at that position is gone. That was so before, but the log is now shorter. Epochs and nonces are still compared.

## The three layouts

`bench/run_night.py --size 10gb --accounts 10000000 --clients 1024 --seconds 12 --replica-workers 2`, with 300 MB for each replica and page server, ran **once** for each on one 32-core machine.
The followers shared 17 cores, and all shared one disk, which is hard on full copies. Payments and sampled reports were checked, but not the books or the dump.

| | 13 full copies | 4, and 9 borrowing | 2 page servers, and 9 of the 12 borrowing |
|---|---|---|---|
| Disk taken, with one copy of each page on page servers | 28 GB | 8.4 GB | 2.9 GB |
| Loaded in | 35 s | 13 s | 8.5 s, before the replicas joined |
| Commits a second, of 40,000 | 35,820 | 39,415 | 39,542 |
| Their p99 after 2 s, ms | 2,139 | 462 | 27 |
| Reports a second, and their p99 in ms | 14,029; 1,047 | 28,574; 599 | 39,862; 339 |
| Lag's p99, ms | 34 | 120 | 104 |
| Dump, MB/s | 581 | 403 | 383 |
| The disk's load, and MB/s written | 0.81; 116 | 0.47; 44 | 0.20; 48 |
| Cores that the host took | 0.3 | 1.4 | 0.2 |

None holds every floor. Why lag is longer with borrowing replicas was not found. Their cores were fuller. On another cluster, of a million accounts at 40,000 commits a second,
a new borrowing replica answered 0.32, 0.27 and 0.28 s after its process began.

## Cheaper replay

We had meant to skip the records of pages that a node lacks. It already did, and there is little more to skip: every record must be decoded for its
writer, its version and the caches that it outdates. The time went to cache misses on the way to finding out that a page is absent.

Two borrowing replicas ran side by side on the same log, one with each build, on four shared cores. There were 6 million accounts on one page server.
The figures are shares of a core, from one run each.

| | Replay | Eviction | Pages packed a second |
|---|---|---|---|
| 16,300 payments a second, no reports, 512 MB: before | 6.5% | 0.3% | |
| Four stages of prefetching in place of two, and no attempt to latch an absent page | 4.9% | 0.4% | |
| 10,000 payments and 250 reports a second, 128 MB: before | 7.1% | 1.2% | 307 |
| The same two changes | 6.0% | 1.3% | 318 |
| In another run: before | 7.0% | 1.2% | 302 |
| Those two, and the three below, which were not measured apart | 4.5% | 0.6% | 155 |

- The row cache's bin, the stripes' counter and the version's place are prefetched too, and the table of last changes is in huge pages.
- Replay's own uses earn a page no credit. A change used to earn four times what a read does, since it saves a write. Here it saves nothing, so the cache had filled with what payments touch.
- A new version page takes the frame of an unread one, a thirty-second of the pool back. They had been most of what turned the clock.

Not making version pages at all was rejected on paper: a lent row is often newer than the reader's snapshot, so reports of hot accounts would borrow twice.

In the first of those runs an ordinary replica took 9.5% in all and a borrowing one 7.7%, both with the new prefetching. The difference is the checkpointer and the log's writer.
A fifth of what is left in replay is its waking, 300 times a second. Longer parcels would trade that for lag, and were not tried.
