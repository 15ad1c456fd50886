# Other runs for 0.1.0

Comparisons with older builds, and figures that later work has made meaningless. They are kept as a starting point for
the next measurement. [Another page](figures-of-earlier-releases.md) has the set-ups, and the main figures.

## The night, beside the baseline

**On a second 32-core host, which was slower and lost CPU to others, it does not hold at 40,000.** Three runs
of `bench/run_night.py`, in turn with the `baseline` tag, all committed the offered rate:

| | Baton | `baseline` |
|---|---|---|
| p99 in each minute, ms | **94, 12; 20, 13; 280, 10.2** | 507, 15; 42, 19; 37, 172 |
| Reports a second | 48,900 to 58,500 | 39,100 to 48,800 |
| Their p99, ms | 68 to 84 | 338 to 441 |
| Replica lag, p99, ms | **67 to 110** | 160 to 188 |
| Dump, MB/s | 542 to 550 | 476 to 513 |

The replicas' memory must hold the rows that reports read. With 2 GB each, one run on an earlier build
sustained 40,000 a second, but missed three targets: p99 (8 to 18 ms), lag (315 ms) and the reports' p99
(834 ms). Any program that writes in bulk to the log's disk stalls commits.

## Failover

A killed primary was replaced sooner in 0.1.0, which did not [wait out its lease](leases-and-firewalls.md).

Single transactions wait longer than commits stop. On that one machine they queue for CPU: the slowest
waited 1.3 s with no fault, and 4.5 s while a replica joined. The next table is from separate
machines: a primary of 8 cores with `pgbench --rate 40000 --aggregate-interval 1`, three replicas of
4 cores, and a million accounts. It gives each trial's slowest transaction, with its wait to start,
over 20 trials. In the later ones a copy or a recovery was still running from the trial before.

| Fault | Median | Worst |
|---|---|---|
| None | 28 ms | 108 ms |
| Synchronous replica killed, or paused | 32 ms, 27 ms | 106 ms, 147 ms |
| Other replica killed, or paused | 28 ms, 26 ms | 137 ms, 118 ms |
| A replica joins with an empty disk | 54 ms | 367 ms |

A copy moved about 100 MB of files a second there. It slows commits when it comes from a voter or the
primary, as it does in a cluster with no other replica. One that is interrupted starts again.

## With less memory than data

These predate queued changes and batched reads. [replay.md](replay.md) has replay with a small cache.

Each analyst's set ran on 0.5 GB beside a PostgreSQL with all of it cached. With `memory = "400MB"`, Baton read from disk and
spilled. It peaked at 377 MB and gave the same answers. The first set's geometric mean was 1.3 times PostgreSQL's speed (lowest
0.12), and the skewed set's 1.0 (lowest 0.02).

`bench/time_replay.py --crash` kills a node and times its opening. These are from a 4-core machine.

| Accounts | Memory | Transactions before each kill | Opens after |
|---|---|---|---|
| 3 million | 8 GB | 6 million, which is more than a checkpoint's 1 GiB of log | 8.3 s, 7.5 s |
| 12 million | 1 GB | 1.5 million | 4.7 s, 3.7 s |

A synchronous replica on such a machine, killed 11 times under about 31,000 transactions a second,
caught up and answered again 1.6 to 6.9 s after it was started.
