# The cached night's tail and lag

## Problem

The cached night missed p99 and lag in every run, and nobody knew why. So every named wait became a histogram
(`baton_wait_seconds`, and `run_night.py --waits`), with the kernel's count of time spent ready without a core.

All figures are from 32-core AMD EPYC virtual machines that ran nothing else, one run each, without the first two seconds.
Hosts differed from run to run, so only large differences mean anything.

## Lag: replay had no core

At 40,000 a second the worst replica's lag had a p99 of 100 ms, and at 60,000 of 312. With the cluster in `/dev/shm` it was still
65, so it was not the disk. The probe's query waited 0.02 ms for its worker. But replay spent 0.3 to 0.4 of each second ready
without a core, at nice -17, and `perf` showed it preempted for up to 40 ms. Twelve replicas shared 14 cores. We infer that, woken by
the same parcel with no core idle, they were put beside their wakers and so beside each other.

Settings were changed on live threads every four seconds, at 60,000 a second, while the primary was overloaded:

| Replicas' threads | Lag, p99, ms |
|---|---|
| As they were | 524 |
| Replay with a slice of 300 us | 356 to 497 |
| That, with each worker pinned to a core | 1,020 |
| Replay and the log's threads in `SCHED_FIFO` | 9 to 30 |
| Workers in `SCHED_IDLE` | 15 |
| **Each replica on cores of its own, and replay with a slice of 500 us** (kept; five later runs) | **9 to 21** |

The slice was not measured apart from the cores. Real-time priority lost because of its stalls: a thread that spins for a
preempted one keeps the core until the kernel throttles it. With `SpinLock` as it is, the first try stalled for 945 ms. With
one that sleeps, runs still stalled for 1.1 and 1.8 s, cause not found. Idle workers would starve beside any other busy program.

On separate machines replicas have their own cores already, so this explains nothing there.

## p99: three causes

| Cause | How we knew | Done |
|---|---|---|
| pgbench waited for a core | At 40,000 a second, 0.006% of requests took over 10 ms in the server, but pgbench's p99 was 10 to 14 in every window. It shared ten cores with 2,000 report sessions | Writers have cores of their own: 7 to 12 ms in undisturbed windows |
| Each client queues behind itself | 512 clients at 60,000 a second are each busy a third of the time | 1,024 clients: 6 to 8 ms at 40,000. That run also had pgbench's logs in memory |
| The hottest account's queue | With 2,048 clients, lock waits took 448 ms on average. Past 200 ms each waiter searches for a deadlock, which stops every shard of the lock table | A waiter behind a running holder skips the search ([admission](admission.md)) |

The first two are the benchmark's own, and gain the server nothing. Comparisons with older commits must use the same driver.

With that driver 0.3.0 meets the p99 too, and misses only the lag ([figures](figures-of-earlier-releases.md#the-cached-night-on-030-and-040)). The new
code makes about a fifth fewer reports, probably because the voters' spare cores now serve no queries.

Two more showed at 60,000 a second. The hottest account's queue still formed, and stayed ([hot locks](hot-locks.md)). And 14 syncs a
second took over 3 ms. Replicas that do not vote wrote their log once 512 kB had come, so all ten did so at the same instant, ahead of
the voters' syncs. With 128 kB, switched in one run, 2 a second did, and p99 fell from 7-8 ms to 5-7. 64 kB gained no more, nor did
filling new segments in 64 kB steps.

With both, three nights at 60,000 had a p99 of 15.2, 12.3 and 7.8 ms, in turn with 0.3.0's 11.2, 217 and 9.7. So the collapse is gone from
those runs, but an ordinary minute is no better.

## Tried for more headroom

Switched every four seconds, three windows each. None is kept.

| | At 66,000 on the disk: p99, ms; cores | At 75,000 in `/dev/shm`, batches 600 us apart |
|---|---|---|
| As it is | 14, 11, 12; 5.9 | 446, 358, 67; 7.2 |
| Workers pinned | 12, 9, 40; 6.0 | 10, 60, 9; 7.0 |
| Batches 1.0 or 1.1 ms apart | 69, 8, 25; 5.9 | 12, 10, 8; 6.2 |
| A saved commit's session runs first | 35, 180, 362 | 311, 113, 15; 7.0 |

The last row left a backlog, which the first inherited in `/dev/shm`. Spacing saves a ninth of the CPU only where syncs are free, and would
slow a few dozen clients that wait for each commit. Pinning deserves longer runs.

## The disk

Writing a fresh 30 GB file, `fio` got 717 MB/s for 17 s and then 345. Thirteen nodes at 60,000 a second write 360 to 420: each 285 bytes
of log a transaction, a third as much in pages, and on voters as much again in zeros until segments are recycled. Higher rates on one
machine need fewer bytes.

`fio` on such a machine, with three writers syncing 16 kB 1,200 times a second each:

| Beside | A sync's p50, p99, p99.9, ms |
|---|---|
| Nothing | 0.23, 0.48, 0.59 |
| 266 MB/s written in 64 kB | 0.29, 0.86, 1.1 |
| The same in 256 kB | 0.27, 1.8, 2.2 |
| The same in 1 MB | 0.24, 5.1, 6.3 |
| Files of 200 MB being removed | 0.24, 0.51, 14 |
| 4, 16, 64 and 256 random reads in flight | p99 of 0.63, 0.91, 1.8 and 4.8 |
| 256 reads in the idle I/O class | 1.07, 2.7, 6.1 |

So a sync waits for whatever is ahead of it, and the kernel's I/O classes do not change that much. Hence `io/disk_budget.h`, which
lowers each thread's depth while syncs are slow. Its effect on a night beyond memory has not been measured.

## Spells, and a thin margin between them

With rounds and shorter log records, at `e70c15c6`, four nights at 60,000 a second had a p99 of 310, 195, 466 and 79 ms in their worse minute. The last two
were switching the settings below. Most four-second windows were at 6 to 15 ms, and a few were far beyond.

In the last, slow commits were set beside the disk's counters, read every 50 ms. From 37 to 67 s nearly all were slow, with no time stolen:

| | MB/s | A write, ms | Flushes a second |
|---|---|---|---|
| The whole run | 305 | 0.3 | 4,980 |
| Samples in the spell | 255, 295, 394 | 0.7, 1.5, 1.8 | 3,300, 1,720, 960 |

So we infer that the disk was short of bytes a second. The third run had such a spell at the same time. The first two had short ones, which were not traced; one came with stolen time.
Each node wrote 12 MB/s of log and 7.5 of checkpoints. Each voter wrote 7 more of zeros, and 8 in rewriting its log's last block.

| Option | Verdict |
|---|---|
| Compressing the log of replicas that do not vote | LZ4 saves 19% of a real segment, and zstd 24 to 28%. Not built |
| Longer turns of the checkpoint, always | Every restart would pay. Not built |
| **Checkpoints give way while syncs are slow** | They are a third of the bytes. The least speed rises as they fall behind, so a disk that is always slow has checkpoints about two turns old, and at most three |
| **Zeros are written at the log's pace** | All three voters wrote 16 MB at the same instant |
| **A replica's unprompted write varies from 64 to 192 kB** | Ten of them wrote in step |

The three were not timed apart.

For the margin, settings were switched every second in that last run. These are medians of about 16 windows, of which a quarter lay in the spell:

| | p50, ms | p99 | µs |
|---|---|---|---|
| As it was | 2.5 | 8.7 | 84 |
| Pinned workers | 2.4 | 6.4 | 89 |
| A look at the sockets before each nap | 2.1 | 7.1 | 87 |
| **Both** | 1.8 | 6.3 | 87 |
| No rounds | 1.8 | 8.9 | 87 |
| No rounds, pinned | 1.5 | 7.6 | 91 |
| Rounds without naps, pinned | 1.6 | 6.3 | 90 |

So `baton up` now pins the workers of a primary that has cores of its own.

A trace of `sched_yield` then showed one more stall, on two cores of a loaded Xeon. The thread that releases saved commits preempts a worker, which may hold the
spin lock that it wants next. Yielding does not hand a core to a thread of far lower priority, and in ten seconds the longest such waits were 1.9, 2.7 and 11.7 ms.
A waiter now sleeps after 24 yields. That too was not timed by itself.

## Wrong guesses

- That checkpoints made the cached night's lag.
- That checkpoints were most of the disk's requests. They write 70 kB at a time, and the voters' syncs are most.
- That more clients could only help. 2,048 took eight seconds to start, and then overloaded the hottest account.
- That the disk had bandwidth to spare, because `fio` wrote 2,100 MB/s. It was rewriting 2 GB, which the host kept in memory.
- That pinning the primary's workers would end the hottest account's queue. It changed nothing that we could see.
