# The tail of the night on disk

## Problem

At 100 GB the payments' p99 was 12 to 28 ms even while the host took nothing, against a floor of 25. The median was 4.4.

## Method

`--size 100gb-on-disk --accounts 50000000 --memory 600MB --page-server-memory 1800MB`, with all its readers and four threads of pgbench, on a quiet 32-core EPYC.
One run of 122 s gave the primary's histograms for 6 s, settings in random turns, a profile, and 2.5 s of `perf record -e sched:sched_switch -e sched:sched_waking` on its cores.

**Our script spoiled all but the first 26 s.** It pinned the workers again by their threads' names, and the thread that serves metrics was also called `worker-0`.
So two workers shared a core from then on. That raised the p99 from 12 ms to 19 to 31, which at least shows what the loss of one core does.

## Where a payment waits

| | Mean, ms | Over 2.5 ms |
|---|---:|---:|
| For its worker, 3.2 times | 0.46 each | 1.7% |
| A loan, from question to answer | 0.89 | 0.5% |
| A batch of log, from its start until it is saved | 0.75 | 0.3% |

pgbench saw 4.1 ms at the median and 11.9 at p99, of which its schedule's lag was 0.9. Three fifths of the slowest 1% fell in a twentieth of the time.

The trace says who had a worker's core while the worker was ready. Besides the two that shared one:

| The worker waited | For | ms in all |
|---|---|---:|
| Under 1 ms | The log's threads and the loans', and waking the core | 1,200 |
| 1 to 3 ms | The evictor, nearly always | 57 |
| Over 3 ms | The evictor, but for one wait | 311 |

The evictor needs only 0.13 cores, but it refills a quarter of its reserve at once, at a higher priority than the workers'. It wakes on the core of a worker that is napping,
and that worker is pinned. So for a seventh of the time one worker in eight stood still, mostly for over 3 ms at a time. The reserve grows with the pool, and with 2 GB a burst should last 10 ms.

## Options

| | Verdict |
|---|---|
| **The evictor sleeps for 200 µs after each 200 of work,** while half of its reserve is left and workers are pinned | Kept. On two workers with 300 MB, 85 bursts in 10 s lasted over 1 ms, and the longest 8.3. Now none does. Its CPU rose from 3.5 µs a payment to 4.6 |
| A smaller batch of frames | A frame may cost 1 µs or 100, and a turn of the clock may free none |
| A shorter slice for workers, or a lower priority for the evictor | They help only a worker that wakes. One that the evictor has preempted waits for the kernel's tick, 4 ms away. No clear gain below |

These ran for four turns of 1.4 s each, with the two workers on one core. Ranges overlap, so only the first three rows' CPU says much. None is kept.

| | µs a payment | p99, ms |
|---|---|---|
| As it was | 148 to 152 | 19 to 31 |
| Batches of log 0.75 ms apart, not 1.5 | 154 to 162 | 18 to 51 |
| Questions for pages gather for 0.3 ms | 151 to 161 | 16 to 37 |
| For 2 ms | 141 to 150 | 18 to 29 |
| Workers have a slice of 0.7 ms | 144 to 155 | 15 to 27 |
| That, and background threads at nice 5 | 147 to 155 | 19 to 22 |
| Background threads on two of the cores | 146 to 152 | 21 to 27 |
| Workers not pinned, and so with all eight cores | 147 to 152 | 18 to 27 |
| A loan's answer does not end a nap | 144 to 152 | 21 to 34 |
| No naps | 148 to 156 | 24 to 32 |
| No rounds | 152 to 154 | 20 to 32 |
| No spinning for a row whose holder has not changed since the last spin | 145 to 152 | 20 to 24 |

At 100 GB, [three runs](where-the-time-goes.md#three-runs-that-held) then had 9 to 21 ms by minute, where the best before had 22 to 27. They had other changes too, and a quieter host, so the breaks' own gain was not timed.

## The writers' cores

pgbench's three threads were about three quarters busy, so they could hardly drain a backlog, and each [prepares its sessions' statements in turn](the-nights-start.md).
At the large sizes the writers now get four of the clients' seven cores. The others use 2.6 of their three. **That is the benchmark's own gain, and not the server's.**
The first stall was 251 ms with four threads. In two later runs, both spoiled, it was 369 ms with three and 316 with four.

## The CPU

Nothing was cut. Of 148 µs, the profile has no function of ours above 1.8%.

| Part | Share |
|---|---:|
| Executing, of which the commit is 3 | 37% |
| Sending and receiving, nearly all in the kernel | 13% |
| Asking for parts of leaves and taking them in | 10% |
| The rest of look-ahead | 6% |
| Binding | 6% |
| The log's threads, by their own clocks | 9% |
| The loans' threads, likewise | 6% |
| The evictor | 2% |

## Wrong guesses

- That each client queues behind itself. pgbench gives each slot of a thread's schedule to whichever client is free.
- That eight workers contend for the borrower's and the fetcher's locks. Spinning and sleeping for all locks is about 2%.
- That statements which go to sleep for lack of heap cost the night 3%. They did with 600 MB, and do not with 2 GB.
