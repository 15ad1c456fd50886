# The whole night at ten times the memory

## Question

Thirteen full copies of 10 GB neither fit one machine's disk nor can be read from it fast enough, so only separate machines can say:
which floor gives way first at 40,000 a second, with TLS, and on which machine? The smallest cluster that answers it is the night's
own, an 8-core primary and twelve 4-core replicas, and one more machine for the writers.

## Answer

The primary's p99, far ahead of the rest. Virtual AMD EPYC machines, joined by tunnels with a round trip of 2 ms, at `a02c59ac`. One run each,
too short for merging to have begun on the primary. Every answer was right.

| Offered | Committed | p99, ms | Reports a second; p99 | Lag, p99 | Dump, MB/s |
|---|---|---|---|---|---|
| Writes alone, unthrottled, 20 s | 48,600 | 25 | | 120 | |
| 40,000 for 60 s | 35,700 | 5,500 | 61,800; 479 | 1,307 | 530 |
| 30,000 for 70 s | 29,800 | 404; 29 in the best 5 s | 67,100; 289 | 72 | 542 |

- At 40,000, six pgbench threads took 5 s to connect and prepare, and that backlog never went. The last run had 32.
- The host took up to 1.15 of the primary's 8 cores. Saving a batch then took 5 ms, and otherwise 2.1.
- The primary used 4 cores and left 2 idle, yet its workers lacked a core for 2.6 s of each second. Pinned, in two windows of the last run,
  they lacked one for 1.6 and 1.8, but stolen time hid any effect on p99.
- Each replica read 50,000 to 80,000 pages a second for reports, which nothing held back for replay.

Not run: ten minutes, and a probe of what these machines' network allows at all.

## Second question

How much of that p99 is the machines' own? `bench/probe` exchanges the same messages and syncs as many bytes, with no database. Four machines
answer this: the primary, two voters and one for the writers. Baton then runs on the same four, with each voter's twelfth of the reports and dump.

The probe's p99 in ms, from one run of 30 s each, with 1,024 writers and TLS:

| Offered | 10,000 | 20,000 | 35,000 | 41,000 | 47,000 | Unthrottled |
|---|---|---|---|---|---|---|
| Writers on another machine | 19 | 16 | 9.9 | | 14.5 | 78,400 a second |
| Writers on the primary's | | 7.8 | 7.0 | 19 | 25 and 27 | |

So with no database at all, these machines hold 10 ms up to about 35,000 a second, and only with the writers beside the server.

Baton at `4696efa8` took 140 us of CPU for a transaction there at 30,000 a second, and pgbench 67, which leaves no core spare. With the writers on
another machine its p99 was 40 to 120 ms. With them beside it, at 15,000 a second, it was 8 to 12.

- These guests' kernel packs threads onto few cores. A trace of the scheduler showed workers waiting behind each other while two cores were idle.
  Pinned, they waited as often behind the tunnel's process, and p99 did not move.
- Shorter slices for workers, background threads below them, and four workers on cores of their own: none gained anything that showed
  above the host's noise.
- A worker's long bursts held no one slow function. They were ordinary work, with more disk completions than usual.
- Keeping every core busy at idle priority, so that none has to be woken, cut the probe to 17,000 a second. We infer that the host's work for a
  guest's disk and network comes out of the same cores.

## Third question

Does a replica keep up at fifty times the memory, beside its twelfth of the reports and dump, and does the primary? Three of the same machines answer that.

Both did, at 20,000 a second with 400 MB: each replica made 4,500 to 5,300 reports a second, where its share is 1,700. The dump was left out.
But p99 was 40 to 50 ms, and this time it was our own. Sorting slow requests by when they began showed 80 ms in which all were slow, every 1.75 s.
A profile of only those moments showed the checkpoint's commit. It started a thread for each eight slices, and each took fresh memory under a slice's
lock and gave it back, which interrupts every core. Splits did likewise with sessions' stacks.

| At 20,000 a second, five workers, pgbench on the other three cores | Requests over 10 ms in the server | Clients' p99 in 5 s windows, ms |
|---|---|---|
| Before, workers pinned | 5% | 19 to 43 |
| One thread and kept buffers for the commit, and splits' buffers on the heap (not measured apart) | 13% | 31 to 44 |
| That, pinned | 0.2% | 9 to 17 |
| That, with 1,536 clients in place of 768 | 0.3% | 8 to 11 |

So pinning did nothing until the larger cause had gone, and we had twice concluded that it was useless. It is now `pin_workers`.

## Fourth question

With that, does the whole night hold for ten minutes at fifty times and at ten times, and at what rate? That takes all thirteen machines.

It held its rate, and not its p99. One run each, with five pinned workers and the writers on the primary's other three cores:

| | p99 by minute, ms | Reports a second; worst replica's p99 | Lag, p99 | Dump, MB/s |
|---|---|---|---|---|
| Fifty times at 20,000, at `13534cd3`. Eleven replicas' figures; stopped before `check.sql` had ended | 15, 41, 2,827, 18, 19, 27, 23, 31, 26, 28 | 36,000; 907 | | 382 |
| Ten times at 30,000, at `f532245d` | 67, 88, 77, 117, 58, 94, 178, 229, 199, 215 | 36,500; 1,776 | 58 | 525 |
| Fifty times again, with packed parents, rounds, a share of the disk for the dump and four reads in flight | 9.3, 11, 19, 11, 12, 14, 15, 14, 16, 13 | 43,100; 794 | 52 | 548 |

- The backlog of 3 s came at about the time that merging began. Nothing was logged, and it is not traced.
- At fifty times a report needed 9 reads at first and 33 by the eighth minute, as queued changes pushed the parents of leaves out of the cache.
- At ten times the worst replica was a voter, whose range summaries had a p99 of 14 s. We infer that the disk's budget had left them one read in flight.
- Writes alone at ten times, before merging, had a p99 of 10 to 12 ms at 20,000 a second, 10 to 14 at 25,000 and 18 to 33 at 30,000. At 40,000, from
  another machine and with six workers, the primary was saturated and a backlog of a second stayed.

## Fifth question

At fifty times, what takes p99 from 9 ms in the first minute to 15 once merging has begun, and what makes a voter's reports slow? The primary and its two voters answer that.

Not merging. With writes alone, switches took turns for 3 s each, seven times:

| | Requests over 10 ms, median |
|---|---|
| As it is | 0.26% |
| No compacting, which was 40% of the bytes written | 0.18% |
| Merges of 16 pages in place of 32 | 0.45% |
| Merger and checkpointer at idle priority; off the workers' cores | 0.27%; 0.28%, each with a window of 25% or more |

None was kept. The tail follows the time that the host takes from the primary: in windows of 12 s it took 0.01, 0.22, 0.43 and 1.28 cores, and
0.2%, 1.1%, 3% and 27% of requests were over 10 ms. The reports' tail [was our own](short-and-long-work.md#the-same-pile-up-at-the-disk).
