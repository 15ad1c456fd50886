# Commit latency on busy cores

## Problem

On separate machines, with pgbench on the primary's 8 cores, 40,000 payments a second had a p99 of 14 to
140 ms, though a commit needs about 2. On one machine the synchronous replicas share saturated cores with
2,000 report sessions. In both, `/proc/*/schedstat` showed threads waiting longer for a core than they ran.

## Fewer batches

The log writer started a batch as soon as its last sync ended, 5,600 times a second, and each sender woke
for the batch, its sync and its saving. A dozen batches were in flight to replicas 2 ms away. Every one
cost wake-ups and tunnel packets on three machines, and above 70% load each extra wake-up delays others.

`c9a5e7f` spaces batches by a third of the measured time to save one, and wakes a sender once a batch.
Four-second windows on one 8-core machine with two replica machines, leaving out pgbench's start:

| | Before (`02e9b41`), 512 clients | After, 384 clients |
|---|---|---|
| p50 at 40,000 a second | 5.1 ms | 2.5 ms |
| p99 in each window | 19 to 92 ms | 6.8 to 12.3 ms |
| Unthrottled, 512 clients | 57,700/s | 71,100/s |

A fixed delay, as PostgreSQL's `commit_delay` is, would have needed one value for loopback and another for a
network. Waiting for each acknowledgement would have added half a round trip. Neither was built.

## Priorities

Changed on live threads during one night on one machine, five seconds each. The figure is the mean wait for
a core of a synchronous replica's receiving thread, and of its replay.

| | Receiver | Replay |
|---|---|---|
| Workers at nice +5 | 35 us | 40 us |
| And a 100 us slice for every other thread | 62 us | 95 us |
| That, with replicas' workers at +19 | 16 us | 10 us |
| Replicas' workers in `SCHED_IDLE` | 5 us | 8 us |

I expected the short slice to be enough. It is not: a waking thread preempts only if it has not had more
than its share, and at five steps of niceness a busy receiver often has.

Idle workers would be best, but an unprivileged process cannot leave that class or lower its niceness, and
any replica may become the primary. Other programs on the machine would starve them too. So `e432162` raises
the log's threads instead, where that is allowed. At 80,000 a second the receiver's wait fell from 100 to
22 us, and p99 in the windows after the first ten seconds from 9-141 ms to 4.5-12. That run also had eight
pgbench threads, not four, so the gain in p99 is not all the server's.

## No gain

- Pinning each worker to a core, and workers at nice 0, once batches were spaced: 8 to 12 ms either way.
- Four workers in place of eight used the same 2.4 cores.
- Eight pgbench threads on the primary's machine, in place of three, took 3.1 cores and not 1.9.

## With twelve replica machines

The full night, with thread settings changed live every five seconds, four windows each. Probes in a scratch
build timed each stage: the primary's sync had a p99 of 1 to 2 ms, the first acknowledgement 6 to 7, and
the session's wait 9 to 35. So the rest was the worker waiting for a core, with 30% of the machine idle.

| The primary's workers | p99 in each window, ms |
|---|---|
| Nice +5, below pgbench | 13, 74, 32, 37 |
| Nice 0 (kept, `c1815f5`) | 13, 17, 17, 19 |
| Nice -5 | 12, 24, 15, 19 |
| Pinned, nice 0 | 13, 22, 18, 20 |
| Pinned, nice -5 | 24, 40, 34, 33 |
| That, with a 100 us slice | 67, 47, 51, 69 |

The workers' own waits fall all the way down that table. Past nice 0, pgbench does the waiting instead.

The acknowledgement's tail did not move with the synchronous replicas' workers at nice 19 or idle, or with
their report clients lowered. Those machines lost 5% of their busy time to the host. Two workers on each
four-core replica, not four, gave 4.4 to 5.2 ms.

## One wake-up a batch

At 71,000 a second the workers and pgbench used little more CPU than at 40,000, so most of it went on
wake-ups: one for each request, and one for its commit. But a worker with commits in flight is woken by the
next batch anyway, and a new request cannot leave before the next batch. So such a worker now sleeps without
listening to its sockets, while all its recent requests have ended in a commit.

Switched every ten seconds during one night on 13 machines, at a time when their hosts were busy:

| | p50, ms | p99 in each window, ms | Context switches a second |
|---|---|---|---|
| Woken by sockets | 3.2 to 4.5 | 25, 39, 27, 30, 27, 36 | 83,000 to 98,000 |
| Woken by batches (kept) | 3.7 to 4.6 | 13, 22, 21, 20, 18, 21, 15 | 71,000 to 80,000 |

## The bursts were the benchmark's own

Nights on one machine kept falling up to two seconds behind, 5 to 15 s after their start and less badly about
every 30 s, while the disk wrote 800 to 1,070 MB/s and not 420. We blamed checkpoints, and fixed a real
fault there that changed nothing. Adding up each thread's `/proc/*/io` showed 390 MB/s that no node had
written. It was the kernel flushing half a minute of cached writes at once: a fresh build's output at first,
and then pgbench's logs. The driver now syncs before a run and writes its logs out five times a second
(`95b75af`). At 60,000 a second, p99 went from 526 ms to 8.3 in the next run.

So any program that writes in bulk through the cache, on the log's disk, will stall commits.

## The first second is pgbench's

Every night starts with latencies of 140 to 190 ms. pgbench prepares each client's statements one round trip at
a time, while its schedule is already running and the thread's other 127 clients wait. In six nights on one
32-core machine, a preloaded library timed its 3,584 calls of `PQprepare`, at about 170 us each. Meanwhile a
session of its own committed an insert every few milliseconds.

| From the first transaction, ms | 0-100 | 100-200 | 200-300 | 300-400 | 400-500 |
|---|---|---|---|---|---|
| A pgbench thread's time in `PQprepare`, ms | 92-93 | 68-79 | 30-41 | 14-25 | 2-13 |

In that half second the other session's slowest commit took 4 to 8 ms. So the server does not stall, and a night
may be judged without its first two seconds.

## The later stalls

After `bddbf4f`, two nights of three had a p99 near 180 ms between 20 and 40 s, and those of `0a899cc` did not.
The first checkpoints are committed then, so we suspected their batched writes and their syncs. We sampled the disk's
counters, stolen time, each node's checkpoint file and where its threads waited, 40 times a second.

| p99 without the first 2 s, ms, in turn on one host | | | |
|---|---|---|---|
| `0a899cc` | 12.5 | 9.0 | 15.4 |
| `07c31d5` | 10.2 | 283 | 13.7 |

Both commit checkpoints at about 27, 39 and 51 s, and the new code writes 255 MB/s where the old wrote 285. We looked
at the four or five worst stalls of these nights, and of two on another host. Those with latencies over 50 ms were of
three kinds:

| Kind | Signs | Worst on `0a899cc` | Worst since |
|---|---|---|---|
| A slow disk | Writes take 1.5 to 2.7 ms, not 0.16, at 180 to 360 MB/s. All came in the first 16 s, before the night's first checkpoint | 85 ms | 373 ms |
| The host takes the cores | 10 to 23% of the time is stolen. Only on the other host, where the old code did not run | | 104 ms |
| Not explained | The disk's waits and rate of syncs are as usual, and no time is stolen | 70 ms | 115 ms |

One node committed a checkpoint during the stall of 115 ms, and none during the others, so nothing was changed. Three
nights each cannot show whether the new code suffers more from a slow disk.

Two guesses are untested. The slow disk's lesser stalls came 1.6 s apart, with the
synchronous replicas filling new log files, which all 13 nodes do at the same moment on their one disk. And the
third kind may be one pgbench thread waiting for a core, since the log keeps its pace throughout.
