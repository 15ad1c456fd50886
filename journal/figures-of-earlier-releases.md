# Figures of earlier releases

These once stood in the manual, and are kept with their commands as a start for the next measurement.
[Performance](../docs/performance.md) has today's. Those that name no release, and come before the heading of 0.1.0, are of 0.2.0 or 0.3.0.

## What the fixes of 0.5.0 cost

The cached night, `bench/run_night.py --rate 40000`, on one machine with 32 cores. The two releases ran in turn, three times each.
Runs with a star lost two or three cores to the host, and missed the target for p99.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| The primary's CPU for a payment, µs | 101\*, 102\*, 103 | 104\*, 105, 107 |
| p99 in the worse minute, ms | 321\*, 2,227\*, 8.3 | 1,380\*, 6.1, 5.1 |
| Reports a second | 41,500\*, 40,500\*, 59,000 | 45,400\*, 60,400, 56,600 |

Three more runs of each, of `bench/run_night.py --size small --rate max --seconds 15` and of single statements on one node:

| | 0.4.0 | 0.5.0 |
|---|---|---|
| An unthrottled dump beside payments and reports, MB/s. The cause has not been traced | 1,072 to 1,102 | 869 to 902 |
| Inserting a million rows that each call an immutable PL/pgSQL function, s | 0.28 to 0.30 | 1.35 to 1.45 |
| A million calls of `current_setting` in a loop, s | 0.16 to 0.17 | 0.32 to 0.34 |

And of [the reports beyond memory](#reports-beyond-memory-and-on-many-replicas-on-030-and-040), each on fresh data:

| The node's CPU | 0.4.0 | 0.5.0 |
|---|---|---|
| A report of the night's mix, µs | 445, 597, 582 | 526, 545, 541 |
| Summing a column from disk, ns a row | 107, 125, 114 | 98, 105, 99 |

All of these are of builds on the way to 0.5.0, without its last fixes.

## Faults at peak load, on the way to 0.5.0

`bench/run_peak.py` runs seven nodes in three zones on one machine, under the night's writes and reports, through overload, faults, slow machines and an
upgrade. It records every write, and checks each node against the record. These are single runs on 32 cores, with 1 million accounts and 50,000 writes a second.
Each cell has the seconds of the longest gap between commits, until nine tenths of the rate is back, and until p99 is.

| Case | Sessions | Full copies | Page servers |
|---|---:|---|---|
| The busiest account is locked for 1 s | 9,990 | 0, 0, 1.5 | 0, 0, 1.5 |
| The primary is killed and started again, at 70,000 a second | 10,000 | 0.5, 1.3, 2.5 | 0.5, 1.3, 5.0 |
| The primary is paused for 4 s | 512 | 2.0, 2.3, over 9 | 2.0, 2.3, 4.5 |
| The primary's syncs take 15 ms longer | 512 | 0.1, 6.0, 6.8 | 0.1, 6.0, 8.3 |
| So do its messages | 512 | 0.3, 5.5, 6.8 | 0.3, 5.8, 7.0 |
| Both, on a voter | 512 | 0, 0, 0 | 0, 0, 0 |
| Both, on a page server | 512 | | 0, 0, 0 |
| A relay's messages take 100 ms longer | 512 | 0, 0, 0 | Not measured |
| The primary's zone falls silent | 512 | 2.0, 2.0, 3.0 | 2.0, 2.3, 3.3 |
| Another zone does | 512 | 0, 0, 0 | Not measured |
| Every node is upgraded, put back and upgraded again | 512 | A gap of 0.09 | A gap of 0.08 |

With page servers, the slow voter and page server had 5 million accounts, 400 MB a node and 20,000 writes a second. The slow relay's child lagged for 7.9 s.
After the pause, the slow messages and the lost zone on full copies, the successor had only four cores for its eight workers. The paused primary answered as a replica 0.8 to 3.2 s after waking.
When 10,000 sessions offered twice what 512 can make, full copies served 138,400 a second and page servers 144,300, or 95% and 99% of that capacity.

The upgrade's three rounds took 21 s on full copies, and 61 s with page servers. p99 rose to about 200 ms in each second that had a switchover.

## The cached night on 0.3.0 and 0.4.0

`bench/run_night.py --rate R`, as root on one 32-core machine for two minutes, three runs of each release in turn with 0.4.0's driver. Both
held each rate and dumped 550 MB/s. 0.4.0 met every target in three runs of three at 40,000 a second, and in one at 60,000.

| | 0.3.0 at 40,000 | 0.4.0 at 40,000 | 0.3.0 at 60,000 | 0.4.0 at 60,000 |
|---|---|---|---|---|
| p99 in the worse minute, without the first 2 s; target 10 ms | 5.5, 5.9, 5.5 | 5.7, 5.4, 5.1 | **11.2**, **217**, 9.7 | **15.2**, **12.3**, 7.8 |
| The same with them | 7.9, 7.9, 8.2 | 7.6, 7.3, 6.5 | 162, 217, 88 | 118, 156, 119 |
| Lag, p99; target 50 ms | **79**, 46, **111** | 9, 9, 9 | **223**, **129**, **257** | 11, 12, 10 |
| Reports a second | 61,700 to 74,700 | 55,500 to 58,100 | 49,000 to 51,800 | 38,500 to 48,200 |
| The primary's CPU for a transaction, µs | 96 to 100 | 102 to 103 | 80 to 83 | 84 to 86 |

At 60,000 a second, the 13 nodes write as much as their one disk sustains. A host that takes cores away, or stalls that disk,
[makes the night miss at any rate](the-cached-nights-tail.md).

These figures are of an earlier build of 0.4.0. A later one missed only the p99 in four runs of four at 60,000, with 79 to 466 ms. The release has changes for the
causes that were found.

## Ten and fifty times the memory, on separate machines

These are of builds before 0.6.0, on 13 machines with TLS, for ten minutes. Each of 12 replicas has 4 cores, and shares them with its readers. The primary has 8: five for its
workers, with `pin_workers`, and three for the writers. A round trip takes 2 ms.

    bench/run_night.py --size full --accounts 42000000 --rate 30000 --seconds 600 --clients 1536 --threads 12 \
        --writer-cores 5-7 --client-cores 5-7 --spread NAME --primary HOST:PORT --replica HOST:PORT ...

**The night does not meet its targets at these sizes.** One run of each, with misses in bold:

| | Target | Ten times: 42 million accounts, 1 GB | Fifty times: 84 million, 400 MB |
|---|---|---|---|
| Commits a second, of those offered | 40,000; 20,000 at fifty times | **29,985** of 30,000 | 19,993 of 20,000 |
| Their p99 by minute, ms | 10 | **58 to 229** | 9.3 to **19** |
| Reports a second | 20,000 | 36,500 | 43,100 |
| Their p99 on the worst replica, ms | 500 | **1,776** | **794** |
| Lag on the worst replica, p99, ms | 50 | **58** | **52** |
| Dump, MB/s | 500 | 525 | 548 |

Those builds served reports' reads in the order asked. Serving [the oldest report first](short-and-long-work.md#the-same-pile-up-at-the-disk) cuts their p99 to about a quarter on two such replicas.
At 30,000 a second the primary's machine is 90% busy, and the writers take a quarter of it.

These machines cannot show the target at all. [A server with no database](../bench/probe/commit_probe.cpp), which only exchanges the same messages and
syncs as many bytes, had this p99 in ms, in runs of 30 s:

| Offered a second | 20,000 | 35,000 | 41,000 | 47,000 |
|---|---|---|---|---|
| With the writers on the primary's machine | 7.8 | 7.0 | **19** | **25** |
| With them on another | **16** | 9.9 | | **14.5** |

## Writes alone beyond memory, on 0.3.0 and 0.4.0

    bench/run_night.py --only writes --replicas 2 --accounts 21000000 --memory 512MB --replica-memory 512MB \
        --rate max --clients 256 --seconds 64 --dir data

On one 32-core virtual machine, with the primary on 8 cores, three runs of each release in turn. The later two reused the first one's data,
and lasted 48 s from a cold cache. Only the first pair had the host's cores throughout, so the gain rests on that pair.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Commits a second | 36,500, 45,400, 39,600 | 58,900, 35,600, 41,000 |
| p99 in the worse minute, ms | 14.4, 12.7, 12.3 | 8.7, 13.1, 11.2 |
| The primary's CPU for a transaction, µs | 138, 117, 132 | 91, 133, 124 |
| Its page reads | 1.59 | 1.05, 1.18, 1.18 |
| Its bytes written | 890 to 940 | 870 to 1,040 |
| Cores that the host took, on average | 0, 0.1, 0 | 0, 0.7, 0.2 |

## Purging, on the way to 0.4.0

    bench/run_night.py --only writes --replicas 0 --accounts 21000000 --memory 512MB --clients 384 --threads 4 \
        --rate 40000 --purge 50000 --seconds 60

One run, with the node on 8 of a machine's 32 cores and no TLS. Old transfers were deleted and cleaned up at 47,300 a second,
which is 1.5 times as fast as they arrived, against a target of 1.25. The database's size stayed within 2% of where it began.
The writers held their 40,000 a second, with a p99 of **31 ms**.

    bench/run_soak.py --accounts 6000000 --memory 150MB --clients 192 --threads 1 --rate 12000 --purge-rows 100000

**An hour has been run only at 12,000 a second**, once, and before the cache left room for the program's code. Resident memory rose from 157 MB to 167 in
25 minutes, and then stayed between 166 and 170. A snapshot of five minutes took the database from 2.2 GB to 3.2, and all of that was back within a minute. Other work shared the four
cores and often starved the writers, so the run says nothing of p99.

## Reports beyond memory, and on many replicas, on 0.3.0 and 0.4.0

    bench/time_reports.py --size small --replicas 0 --accounts 8400000 --memory 205MB --seconds 2 --rate 1000 --clients 8 --dir data

The node's CPU on 4 of 32 cores, three runs of each release in turn, each on the data that its last left. The reports' figure includes the writes beside them.

| | 0.3.0 | 0.4.0 | Ratios | Target |
|---|---|---|---|---|
| A report of the night's mix, µs | 529, 719, 1,048 | 346, 484, 744 | **0.65, 0.67, 0.71** | 0.55 |
| Summing a column from disk, ns a row, the median of three | 250, 235, 324 | 89, 119, 116 | **0.36, 0.51, 0.36** | 0.2 |

With `--replicas 8 --replica-workers 2 --accounts 10000000`, all cached, and two cores for each replica. One run, in ms elapsed, the median of the last seven of ten:

| Aggregate | On one replica | On eight | Times as fast; target 5 |
|---|---|---|---|
| By region | 59 | 30 | **2.0** |
| By day | 227 | 82 | **2.8** |
| By a pattern in a long text | 347 | 82 | **4.2** |

## Loads and index builds, on the way to 0.4.0

    bench/time_loads.py --size small --replicas 0 --memory 2GB --accounts 1000000 [--engine postgres]

Nanoseconds of the server's CPU for each of a million rows, up to the end of a checkpoint: Baton's, and then PostgreSQL 18's. One run, on two cores of a busy machine.

| | `transfers` | `accounts` |
|---|---|---|
| `COPY` in the key's order | 1,090 / 2,500 | 1,730 / 3,470 |
| With an index | 1,630 / 4,890 | 2,230 / 5,080 |
| Shuffled | 1,410 / 3,720 | 3,110 / 5,260 |
| Shuffled, with an index | 2,310 / 6,640 | 3,760 / 7,430 |
| Building that index | 400 / 800 | 520 / 2,620 |

## The night at 100 GB in memory, before 0.5.0

`bench/run_night.py --size 100gb` on one 32-core machine, with one copy of each page, ran once. Its host took up to 2.4 cores during the night.
Every answer of the night was right, a whole dump included. Misses are in bold.

| | The night at 20,000 a second, for 180 s | Writes alone at 50,000, for 124 s |
|---|---|---|
| Commits a second | 20,000 | **44,500** |
| p99 in each minute, without the first 2 s | 15, 16 and 23 ms | |
| Longest stall | 195 ms | **226 ms** |
| Reports a second, and their p99 | **13,300** and **600 ms** | |
| Lag, p99 | **192 ms** | 10 ms |
| Dump | 533 MB/s | |
| Page files against live pages | 1.03 | 1.03 |

## Writes alone beyond memory, on 0.2.0

Plain `pgbench` with the night's pipelined scripts and 384 clients, on three 8-core machines. Runs last under a minute, and
these machines' speed moves by half within minutes. [The journal](asynchronous-reads.md) has what each step gained.

| | 0.1.0 | 0.2.0 | Target |
|---|---|---|---|
| Zipfian, a second | 6,800 | **25,300 and 31,100** | 50,000 |
| Uniform, a second | 6,000 | **17,800** | 28,000 |
| The same two on the night's machines, with 12 replicas | | **26,600 and 22,900** | |
| Disk requests for a payment, on the primary | 4.0 | 2.2 | 2.5 |
| Bytes written for a transaction, once queues are full | 18,000 to 25,000 | 1,700 to 2,000 | 3,000 |
| A replica's cores to replay and merge | 3 at 22,000 a second | 0.4 at 20,000 | 1 at 40,000 |
| Disk for an account, after the load | 232 B | 131 to 140 B | 140 B |
| A killed node of a cluster opens in | | 1.5 to 6.5 s | 10 s |
| A killed primary's successor opens in, once | | 0.65 s | 1 s |

After the ten-minute night, with 9.5 million more transfers and the dump's old versions, the pages took 8,550 MB: 213 bytes
an account.

A rate can fall by a third in its first minute, as the queues fill and merging begins. This is one standalone node on
8 cores, measured without [the mirror of its log](../docs/formats.md#pages-on-disk), with plain `pgbench`, 256 clients and no TLS, for 100 s. The runs are in order, on one machine:

| Accounts, and `memory` | Commits a second | From 60 to 80 s | p99 | Load and index build | Opens after a kill in |
|---|---|---|---|---|---|
| 42 million, 1 GB | 57,400 | 48,600 | 12.5 ms | 20 and 13 s | 7.8 s |
| 84 million, 2 GB | 26,300 | 26,300 | 24.6 ms | 99 and 67 s | **11.8 s** |
| 42 million, 1 GB | 29,500 | 30,000 | 22.0 ms | 39 and 30 s | **10.1 s** |

The machine became half as fast after the first run, so only the last two compare sizes. 126 million accounts
loaded on its 24 GB of disk, but the index build's temporary files did not fit.

### Other workloads, beside PostgreSQL

    bench/run_beyond_memory.py --memory 192 --seconds 10 --workload NAME

[Three workloads](../bench/README.md#beyond-memory) of 1,920 MB as CSV, on 8 of a machine's 32 cores. Each engine is held to 240 MB,
with the kernel's cache. One run of each; a cell is Baton's figure, and then PostgreSQL 18's.

| | Writes a second | Ratio; target 4 | Reports a second | Ratio for each core; target 2 | Reading every row, s |
|---|---|---|---|---|---|
| `documents` | 35,208 / 10,573 | **3.3** | 7,644 / 1,614 | 6.7 | **2.8 / 1.9** |
| `stores`, on a busy host | 7,227 / 1,305 | 5.5 | 2,901 / 375 | 5.8 | **8.2 / 7.4** |
| `tickets` | 8,357 / 5,099 | **1.6** | 3,481 / 2,063 | 2.5 | **8.2 / 3.6** |

### Faults and schema changes

`bench/time_faults.py --fault kill-primary`, with four nodes and the clients on 8 cores: over 20 trials, commits stopped for 617 ms
at the median and 641 at worst, against a target of 1 s. Nearly all of that is the wait for the old primary's lease.

    bench/run_changes.py stress --size small --accounts 3000000 --rate 40000 --seconds 60 --replicas 3 \
        --clients 384 --threads 3 --memory 8GB --replica-memory 8GB

Through 255 schema changes and two failovers, the writers made 36,100 a second, pauses included. A consumer's tables ended equal to
every node's.

# Release 0.1.0

These are of `0a899cc`, or builds shortly before it. Unless a section says otherwise, each node's memory held the rows that it used.
Nodes ran as root, so they could raise their log threads' priority.

## The night on one machine

    bench/run_night.py
    bench/run_night.py --rate 55000 --clients 448 --threads 7 --memory 6GB --replica-memory 5GB

32 cores and one disk: the primary on 8 cores, 12 replicas on 14, and clients on 10. 3 million accounts,
pipelined and Zipfian, 2,000 report sessions, and 64 dump workers held to 550 MB/s, for two minutes. Each
column is one run. The last had the second command's memory and threads, and 512 clients.

| Offered | Target | 40,000 | 40,000 | 55,000 | 60,000 |
|---|---|---|---|---|---|
| Commits a second | 99% | 39,979 | 39,956 | 54,959 | 60,005 |
| p99 in each minute, ms | 10 | 7.0, 5.7 | 7.0, 6.7 | 9.3, 8.8 | **28.1**, 8.2 |
| p99.9, and the longest stall, ms | | 49, 67 | 59, 75 | 33, 46 | 57, 48 |
| Reports a second | 20,000 | 84,943 | 75,176 | 63,041 | 63,478 |
| Their p99, ms | 500 | 51 | 59 | 81 | 81 |
| Replica lag, p99, ms | 50 | 17 | 24 | 44 | 48 |
| Dump, MB/s | 500 | 550 | 550 | 549 | 550 |
| Bytes logged and stored, a transaction | | 254, 272 | 254, 271 | 249, 263 | 248, 262 |

**The night meets every target at 55,000 a second on this machine.** The primary then uses 3.7 of its cores.
The limits are the replicas' saturated cores, and the one disk, which takes 13 copies of the log and of the
checkpoints: over 400 MB/s. The longest stalls come in the first minute, as pgbench starts.

PostgreSQL 18 on the same cores (`--engine postgres --rate 2000 --clients 64 --replica-memory 2GB`) committed
133 a second in one run, with 15,745 reports a second, a lag of 9 s at p99, and a dump of 60 MB/s.

**On a second 32-core host, which was slower and lost CPU to others, it misses two targets at 40,000.** Three runs of
the first command all committed the offered rate, but a minute's p99 was 10.2 to 280 ms, and lag's 67 to 110 ms
([journal](runs-for-0.1.0.md)). Any program that writes in bulk to the log's disk stalls commits.

## The night on separate machines

    bench/run_night.py --size full --seconds 1800 --threads 3 --spread NAME [--part N] \
        --primary HOST:PORT --replica HOST:PORT ...

The primary has 8 cores and 16 GB, and runs the writers too. Twelve replicas have 4 cores, 11 GB and two
workers each, and run their own readers. The network is a tunnel on the machines' own cores, with a round
trip of 1.4 to 2 ms, and no TLS. One run of 30 minutes, with no failover:

| | Target | |
|---|---|---|
| Commits a second, of 40,000 offered | 99% | 39,995, and 39,947 in the worst minute |
| A minute's p99: best, median and worst | 10 ms | **11, 22 and 152 ms** |
| p50, p99.9, and the longest stall | | 5.4, 100 and 92 ms |
| Reports a second, and the worst replica's p99 | 20,000 and 500 ms | 133,351 and 46 ms |
| Replica lag, p99 | 50 ms | 23 ms |
| Dump of one 30-minute snapshot | 500 MB/s | 550 MB/s |
| Bytes logged and stored, a transaction | | 235 and 251 |

**p99 misses its target here.** pgbench takes 1.9 of the primary's cores and the tunnel most of another, and at
that load woken workers wait milliseconds for a core. The first acknowledgement alone has a p99 of 4 to
7 ms ([journal](commit-latency.md)). From another machine, with no readers running, 256
unthrottled writers made 38,381 commits a second at a p99 of 10.1 ms, in one short run.

## Writes alone

    bench/run_night.py --only writes --replicas 2 --seconds 10 --memory 8GB --replica-memory 4GB \
        --clients 256 --rate 2000,5000,...        # or --engine postgres --clients 64

![p99 against the offered rate, for both engines](latency.svg)

One 32-core machine, with the primary on 8 cores and one run at each rate. Baton's p99 is 1.9 ms at 40,000 a
second and 4.0 at 100,000. PostgreSQL stops near 12,000, where the hottest row is locked all the time. Its
log was not preallocated, which may explain its p99 at low rates.

| The primary's cores (`--primary-cores`), with `--rate max --clients 384` | 2 | 4 | 8 | 16 | 16, one replica and 512 clients |
|---|---|---|---|---|---|
| Commits a second | 34,000 | 79,800 | 157,800 | 194,900 | 247,500 |
| p99, ms | 20.6 | 10.3 | 7.3 | 4.1 | 7.7 |

Each is one run of 8 s. Past 8 cores, pgbench needs about as much CPU as the primary. Over half of the
primary's time is in the kernel, sending replies and waking threads.

## Beside PostgreSQL

    bench/compare.py --seconds 6 --replica-memory 4GB

The second host, with the primary on 8 cores, two replicas and 64 clients. Transactions a second: the median
of three alternating rounds, and their range.

| | Baton | PostgreSQL 18 | Times |
|---|---|---|---|
| Payments, pipelined, Zipfian | 56,895 (52,391-56,984) | 9,020 (8,467-9,183) | 6.3 |
| Uniform | 56,148 (53,820-56,871) | 18,276 (16,334-19,785) | 3.1 |
| One account in 30% | 56,315 (53,286-56,388) | 2,921 (2,919-2,940) | 19 |
| Interactive, Zipfian | 43,254 (42,268-43,844) | 7,990 (7,654-8,129) | 5.4 |
| Interactive, uniform | 44,086 (42,918-44,295) | 14,821 (13,676-15,552) | 3.0 |
| pgbench tpcb-like, prepared | 26,966 (26,829-27,702) | 9,304 (8,611-10,208) | 2.9 |
| Not prepared | 17,303 (16,562-17,519) | 7,858 (7,597-8,746) | 2.2 |
| sysbench read-write, prepared | 10,066 (10,017-11,052) | 3,473 (3,320-3,970) | 2.9 |
| Not prepared | 5,001 (4,950-5,228) | 2,505 (2,422-2,754) | 2.0 |

With 64 clients, Baton's pipelined rates are set by a commit's 1.1 ms and not by CPU.
On the first host, with 256, three runs of uniform payments gave 155,000 to 159,100 a second, in turn with
PostgreSQL's 17,000 to 20,600 from 64 clients: 8.6 times.
The other cases pay a round trip for each statement, and in that release unprepared statements were planned each time.

## A held snapshot

Throughput holds while an old snapshot is held. **p99 does not always, least of all when it is released.** Each column
below is one run, and [the journal](held-snapshot-runs.md) has them in full.

    bench/run_night.py --only writes --replicas 2 --rate 40000 --clients 256 --seconds 360 \
        --window 20 --memory 2GB --hold-snapshot replica --hold-margin 60
    bench/run_night.py --only writes --rate 40000 --clients 512 --seconds 2160 --window 10 \
        --hold-snapshot primary --hold-margin 180 --primary HOST:PORT --replica HOST:PORT --replica HOST:PORT

The first ran on one quiet 32-core machine, and outgrew the caches. In the second the primary had 8 cores and 12 GB,
and ran the clients too. Two replicas, 2 ms away, had 2 cores and 6 GB. PostgreSQL had the same machines' sizes, 8 GB of
buffers, 64 clients and no rate limit.

| Held | 4 minutes, one machine | 30 minutes, on a replica | 30 minutes, on the primary | 30 minutes, PostgreSQL 18 |
|---|---|---|---|---|
| Commits a second in the worst window: before, and while held | 39,910 at the least | 39,927 and 39,941 | 39,975 and 39,867 | 4,419 and 621 |
| A window's p99 before, in ms | 2.8 to 5.3 | 16 to 22 | 9.6 to 28 | 282 to 331 |
| While held | 2.0 to 7.0 | 9.1 to 50 | 12 to **545** | 326 to 1,415 |
| At the release | 7.6 | 44 | **4,080** | 302 |

A window is 20 s in the first column, and a minute in the others. 40,000 a second is close to all that the separate
machines can do. The run on the primary used an earlier build, with slower hand-over of hot rows and slower removal of
files. Just before the release, the driver reads all of the snapshot's tables again on the node that holds it.

![Commits a second, with a snapshot held from 180 to 1,980 s](held-snapshot.svg)

`bench/run_handoffs.py space --megabytes 200`, with three nodes on one busy 32-core machine:

| | |
|---|---|
| The space of 200 MB of updates, or of deletes, comes back after the release in | 2.7 s, and 3.6 s |
| Cleanup's CPU for 100 MB of churn, beside 20 and 200 MB of idle rows | 0.05 s, and 0.04 to 0.06 s |
| Reading a row updated ten million times since the snapshot, on a quiet machine | 0.43 ms at first, then 0.20 ms |

## Imports and scans under stress

`bench/run_handoffs.py imports` and `scans`, ten minutes each.

| Run | Reached | Race windows entered |
|---|---|---|
| Imports, on three 8-core machines | 53,671 transaction ends a second, and 1,132,413 imports | 745,649 overlapped the exporter's end, 50 met cleanup advancing, and 1,472 were refused |
| Scans, on one busy 32-core machine | 11,357 splits and merges a second replayed, and 10,000 scans a second from 2,000 sessions | 24,385 descents restarted, 12,327 fences moved, and no scan was cancelled |

The scans run writes 66 MB/s of log, which reaches synchronous replicas uncompressed. On separate machines one saturated
replica fell 4 GiB behind and had to copy its data again, so that run did not finish.

## Failover

`bench/time_faults.py` offers the night's writes at 40,000 a second and gives the longest gap between
two commits, at the client, over 20 trials of each fault. A replica's trial lasts until it has caught
up again. Four nodes and the clients shared one 8-core AMD EPYC machine, which did not always keep up:
the second before a fault had as few as 28,600 commits, and 19,900 in a trial with no fault. No
acknowledged commit was lost.

| Fault | Median | Worst | Target |
|---|---|---|---|
| Primary paused | 2,022 ms | 2,062 ms | 3 s |
| Switchover | 64 ms | 95 ms | 0.5 s |
| Synchronous replica killed | 7 ms | 11 ms | 50 ms |
| Synchronous replica paused | 3 ms | 10 ms | 50 ms |
| Other replica killed | 9 ms | 30 ms | 50 ms |
| Other replica paused | 2 ms | 4 ms | 50 ms |
| A replica joins with an empty disk | 6 ms | 11 ms | |
| None | 4 ms | 7 ms | |

The client keeps trying every node, so the gap includes logging in again, but not its own time to give
up on a silent connection.

[A killed primary](#faults-and-schema-changes) has a newer figure.

Single transactions wait longer than commits stop. On that one machine they queue for CPU: the slowest waited 1.3 s with
no fault, and 4.5 s while a replica joined. [On separate machines](runs-for-0.1.0.md#failover) the slowest
waited 108 ms with no fault, 147 ms when a replica failed, and 367 ms while one joined.

## Replay and recovery

`bench/time_replay.py` times a replica that catches up on the night's writes, with 3 million accounts
on an 8-core machine. Baton's figures include receiving and writing the log, and PostgreSQL's do not.

| Three trials | Transactions a second | CPU for each |
|---|---|---|
| Baton | 553,000 to 857,000 | 2.7 to 3.0 µs |
| PostgreSQL 18 | 80,000 to 113,000 | 14 to 19 µs |

One thread replays, and its cache misses set the rate. With `--crash` the script kills a node and times its opening. On a
4-core machine with 3 million accounts, 8 GB and over 1 GiB of log to replay, that took 7.5 and 8.3 s.

## Queries

### An analyst's queries

`bench/analyst/run.py` times queries on a running Baton and a running PostgreSQL, and compares their
answers. `--skewed` chooses a second set, in which a few keys have most of the rows.

    bench/analyst/run.py "$BATON_CONNINFO" "$POSTGRES_CONNINFO" --load 1

Times as fast as PostgreSQL 18, with every answer the same:

| Set | Queries | Geometric mean | Lowest |
|---|---|---|---|
| 0.5 GB, best of three runs | 25 | 15.1 | 2.4 |
| 5 GB (`--load 10 --repeats 1`) | 25 | 12.8 | 1.9 |
| `--skewed`, best of three runs | 30 | 6.1 | 0.8, for a query that takes under 0.5 ms on both. The next is 1.5 |

Both ran on one 8-core virtual machine (AMD EPYC, 32 GB), with all data in memory. Baton had
`memory = "15GB"`. PostgreSQL had 9 GB of buffers on huge pages, 256 MB of `work_mem`, up to 7 parallel
workers, `min_parallel_table_scan_size = 256kB`, `random_page_cost = 1.1` and no JIT. On the queries
that are plain parallel scans in both, the ratio is 2.6 to 4.5. The largest ratios are for sorts and
large groupings, which PostgreSQL mostly runs on one core.

### The night's readers, on one core

The server is pinned to one core, with 3 million accounts and no writers. Reports are the night's mix,
from `pgbench -M prepared -c 16` as in [bench](../bench/README.md). The dump is six `psql` sessions that
each `COPY` a range of `accounts` or `transfers`. Five rounds in turns, on the same virtual machine,
which was noisy:

| | Baton | PostgreSQL 18 | Ratio: median, and range of the rounds |
|---|---|---|---|
| Reports a second | 4,626–8,948 | 683–1,253 | 6.3, 4.2–10.3 |
| Dump, MB/s | 480–706 | 100–143 | 4.6, 4.1–7.1 |

### Short reports beside long ones

8 workers on a 32-core machine serve 4,000 `statement` reports a second (`pgbench --rate 4000 --log`),
while other sessions repeat a `GROUP BY` of all `transfers` and one of all `accounts`. Three runs of 5 s:

| Scanning sessions | Short reports' p99 | Longest | Pairs of scans a second |
|---|---|---|---|
| 1 | 1.1–1.8 ms | 7.6 ms | 9–12 |
| 4 | 1.0–1.3 ms | 10.2 ms | 11–13 |
| 32 | 2.1–2.5 ms | 11.8 ms | 7–9 |

## Loads and index builds

    bench/time_loads.py --size small --replicas 0 --memory 4GB --accounts 1000000 [--engine postgres]

Nanoseconds of the server's CPU for each row, Baton's and then PostgreSQL 18's, up to the end of a
checkpoint. Each is one run of one session on a virtual AMD EPYC. Ratios under 3 are in bold.

| | 20,000 rows | 1,000,000 | 4,000,000 |
|---|---|---|---|
| `transfers`, sorted | 750 / 2,750: 3.7× | 420 / 1,230: **2.9×** | 518 / 2,045: 3.9× |
| `transfers`, sorted, with an index | 800 / 4,000: 5.0× | 790 / 4,140: 5.2× | 945 / 7,303: 7.7× |
| `transfers`, shuffled | 700 / 3,300: 4.7× | 540 / 3,290: 6.1× | 788 / 4,198: 5.3× |
| `transfers`, shuffled, with an index | 1,150 / 4,400: 3.8× | 950 / 6,270: 6.6× | 1,912 / 7,458: 3.9× |
| Index on `transfers (to_account, id)` | 350 / 1,800: 5.1× | 250 / 760: 3.0× | 393 / 1,140: **2.9×** |
| `accounts`, sorted | 1,000 / 4,200: 4.2× | 1,130 / 1,660: **1.5×** | 947 / 2,155: **2.3×** |
| `accounts`, sorted, with an index | 1,300 / 4,700: 3.6× | 1,360 / 3,260: **2.4×** | 1,417 / 5,303: 3.7× |
| `accounts`, shuffled | 1,450 / 5,300: 3.7× | 1,090 / 3,470: 3.2× | 1,603 / 5,395: 3.4× |
| `accounts`, shuffled, with an index | 1,500 / 5,450: 3.6× | 2,990 / 5,410: **1.8×** | 2,803 / 8,888: 3.2× |
| Index on `accounts (owner)` | 300 / 2,050: 6.8× | 310 / 2,110: 6.8× | 288 / 2,722: 9.5× |

Runs vary: an earlier one of a million rows gave 1.7× for sorted `transfers`, and 2.3× with an index.
Over a quarter of the time for `accounts` went to compressing pages, which PostgreSQL does not do.

Megabytes of CSV for each second of CPU, on 2,000,000 rows and a 32-core AMD EPYC that was shared with
other work:

| | `transfers`, 69 bytes a row | `accounts`, 167 bytes a row |
|---|---|---|
| Parsing alone | 290–470 | 540–960 |
| Printing alone | 470–720 | 840–1,380 |
| Dump, through a server | 320–350 | 510–850 |
| PostgreSQL 15, dump | 114 | 182 |

The first two rows come from
`build/copy_bench transfers.csv int8 int8 int8 'numeric(18,2)' timestamptz text`. Baton's dump counts the
whole server, and PostgreSQL's only the session's process.

## Schema changes

    bench/run_changes.py writers,columns,index --size small --accounts 3000000 --rate 40000 --seconds 20 \
        --clients 384 --threads 3 --primary HOST:PORT --replica HOST:PORT --replica HOST:PORT

At 40,000 transactions a second, with the primary and the writers on one virtual 8-core AMD EPYC and two
replicas on others:

| | Takes | The writers' p99 meanwhile |
|---|---|---|
| No change, in three runs | | 4.1, 4.3 and 7.0 ms |
| Adding or dropping a column of 3 million rows, 30 times | 3.4 ms, and at most 4.7 | 5.3 ms |
| A concurrent index on `accounts (balance)`, twice | 12.4 and 12.7 s | 8.4 and **10.1 ms** |
| One on `transfers (from_account, created_at)`, twice | 19.4 and 16.5 s | 9.2 and 5.2 ms |

With the replicas on the primary's machine too, it was saturated: p99 was 45 to 660 ms with no change at
all, and a column took up to 61 ms.

## The change stream

    bench/run_changes.py lag,backlog --size small --accounts 3000000 --rate 40000 --seconds 20 \
        --clients 384 --threads 3 --primary HOST:PORT --replica HOST:PORT --replica HOST:PORT

The night's writers ran at 40,000 a second with every table published. The primary shared a virtual
8-core AMD EPYC with the writers and the consumer, and each replica had 3 cores of its own.

| | |
|---|---|
| Lag of a consumer on the primary: p99, and longest | 6.3 and 16 ms |
| The same on a replica | 20 and 46 ms |
| The writers' p99 meanwhile, where it is 4.1 to 7.0 ms with nothing published | 6.0 and 8.3 ms |
| Draining a backlog | 967,000 commits a second, or 594,000 with the replicas on the same machine |
| PostgreSQL 18 on that machine, alone, in two runs | 24,900 and 29,700 commits a second |

Lag runs from the commit record to the consumer, so it includes the wait for a replica's disk.

## Up to 1,000 replicas

`bench/run_relay_tree.py` makes 5,000 pipelined payments a second between 200,000 accounts for five minutes, with two
report sessions on every replica. The primary had 8 cores, shared with the writers. Each replica machine had 4, shared
with its report clients, and was saturated, which is what limits the reports. Each size ran once, without TLS.

| Replicas, besides the voters | Machines | Depth | Lag: median, and p99 on the worst | Primary's cores | Primary's MB/s out | Reports a second | Commit p99 |
|---|---|---|---|---|---|---|---|
| 12 | 1 | 2 | 6 and 35 ms | 1.22 | 4.8 | 10,338 | 5.8 ms |
| 50 | 3 | 4 | 18 and 63 ms | 1.36 | 4.6 | 42,153 | **105 ms** |
| 200 | 10 | 5 | 17 and 74 ms | 1.36 | 4.6 | 175,116 | **162 ms** |
| 1,000 | 50 | 8 | 21 and 104 ms | 1.07 | 4.9 | 842,459 | 4.5 ms |

The first three ran last, when the primary's host was found to be taking an eighth of its time. That is the likely cause
of their commit latencies. When five machines and both roots of the 1,000 were destroyed at once, the other replicas were
fed again within 5.2 s, and no report was cancelled. [The journal](a-thousand-replicas.md) has more.

## Page servers

Release 0.1.0 and its `bench/run_scale.py`, on separate machines, with two copies of each page and no TLS, one run each. The primary has 8 cores and runs the
writers, and a page server has 2. The network is a tunnel on the machines' own cores, with a round trip of about 2 ms.
**From 10 GB on, the data does not fit in memory.** [The journal](page-servers-at-100-gb.md) has each node's size, and the rest.

| | 1 GB | 10 GB | 100 GB |
|---|---|---|---|
| Page servers | 5 | 5 | 12 |
| Load, and index build | 18 and 3.3 s | 172 and 36 s | 1,502 and 399 s |
| A new replica's first answer | 1.4 and 2.6 s | 0.4 and 0.6 s | 0.2 s |
| Writes alone, a second | 25,900 | 8,600 | 11,200 |
| Their p99, and clients | 3.4 ms, 64 | 17 ms, 64 | 68 ms, 256 |

**There the night at 100 GB missed every target for speed.** Its better run made 6,650 writes a second at a p99 of 87 ms, beside 1,670
reports a second at a p99 of 7 s. The other, with faults, fell from 4,900 writes a second to 600 after a failover.

| Limited | By |
|---|---|
| Load | Relaying 75 MB/s of log through two-core page servers |
| Writes | Misses, 1.3 to 1.5 a transaction. 40,000 a second would need 600 MB/s, and eight of these cores exchange 450 at best. What held the writers at 17,000 pages a second was not traced |
| Reports and the dump | The page servers' CPU, which was 65 to 95% busy while they sent 580 MB/s in all |

## TLS

Three alternating runs of each part of the night, 12 s each, with 500,000 accounts,
a primary and two replicas. Nodes and clients shared one 8-core virtual machine (AMD EPYC), so each
figure includes the clients' half of the encryption.

| | Without TLS | With | Change in the median |
|---|---|---|---|
| Writes a second, unthrottled | 51,100, 57,200, 58,000 | 44,300, 46,000, 46,300 | -20% |
| Their p99, in ms | 2.4, 2.5, 2.9 | 3.2, 3.4, 3.6 | +0.9 ms |
| Reports a second, on 4 cores | 36,900, 42,300, 44,100 | 36,000, 37,300, 39,400 | -12% |
| Dump, in MB/s, on 4 cores | 2,170, 2,410, 2,540 | 1,660, 1,680, 1,890 | -30% |

    common="--size small --accounts 500000 --memory 2GB --replica-memory 2GB --seconds 12"    # and --tls
    readers="--primary-cores 0 --replica-cores 0-3 --client-cores 4-7"
    bench/run_night.py $common --only writes --rate max --clients 64 --threads 3 \
        --primary-cores 0-2 --replica-cores 3-4 --client-cores 5-7
    bench/run_night.py $common $readers --only reports --sessions 64
    bench/run_night.py $common $readers --only dump --dump-workers 8

pgbench's one-row reads fell from 303,000 to 235,000 a second on the same machine. The whole night has
not been run with TLS.

## Idle connections

`bench/idle_connections.py --seconds 6` opens 10,000 sessions that each run a report and prepare a
statement. It then runs pgbench on that node and on an empty twin, three times in turn. On an 8-core
virtual machine (AMD EPYC) that the clients shared:

| | Without TLS | With `--tls` |
|---|---|---|
| Memory for each session | 28 kB | 46 kB |
| The idle node's CPU | 0.4% of a core | 0.8% |
| Reads a second beside them, against the twin | +4%, -2%, -4% | +5%, -2%, -7% |
| Writes a second | +9%, -3%, -17% | +12%, +9%, +4% |

That leaves out the kernel's memory for the sockets.
