# Where the night's time goes

One table for each big change, from `bench/run_night.py --size 100gb-on-disk --waits`: 410 million accounts, 34 GB of memory in all, and one disk.
The host was a 32-core EPYC that ran nothing else, and the "machines" are its 15 nodes. The primary has 8 cores, the two page servers share 5, and each of 12 replicas has 1.
Runs of 45 s check payments and sampled reports, but not the books or the dump's rows.

## How the limit is counted

The night runs at a set rate, so its time is that of one request, and of one pass of the dump.

| | The limit | How |
|---|---|---|
| A payment | About 1.2 ms | One read of a cold account (0.3 ms on this disk when it is calm), one sync on two nodes at once (0.6), and 0.14 of CPU with the loopback's round trips |
| The dump of 100 GB | 182 s | It is held to 550 MB/s |
| The disk | Load 0.25 | By arithmetic, with the narrow columns and the index cached. A load of 1 is a full disk |
| Loading | 170 s | Five nodes each write 50 GB of log, and two write 50 GB of pages between them, at 1.75 GB/s |
| The index | About 25 s | 0.45 µs of CPU for each row, on 8 cores |

## Before any speed work

`944d59dd`, for 180 s with every check, and every answer was right. Two runs of 45 s and three of 0.5.0, in turn with them, looked the same: 31,000 to 39,900 commits and 3,900 to 6,200 reports a second.

| Phase | Took | Half / 90% / the last | Computing + kernel, cores | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|
| Loading `transfers` (0.5.0) | 113 s | Parts: 62 / 105 / 112 s | 9.5 in the nodes; 16 idle | Not measured | They began last. There is no tail |
| Its index (0.5.0) | 192 s | One statement | 2.1 of the primary's 8 | Not measured here. [Its fibers took turns](bulk-loads.md#an-index-that-took-turns) | |
| Loading `accounts` (0.5.0) | 281 s | Parts: 138 / 255 / 281 s | 7.7 in the nodes; 20 idle | Not measured | They began last |
| Payments, 38,034 a second | Typical 7.3 s, slowest 1% 10.8 s | | Primary 4.2 + 1.2 | Of 1,024 sessions, 428 for a loan (7.6 ms each), 378 for the log (10.2), 206 for a worker | A payment took 26 ms in the server, so 1,024 clients could not offer 40,000, and the rest is their backlog |
| Reports, 3,464 a second | Typical 538 ms, slowest 1% 1,892 | Replicas' means: 541 / 554 / 561 ms | Replicas 5.6 + 2.0 | Of 2,000 sessions, 1,198 to be admitted and 828 for a loan (11 ms each) | No replica lagged behind the others |
| The dump, 340 MB/s | 199 s, the last 19 with no other load | Workers: 195 / 199 / 199 s | Among the replicas' | Loans | No tail |
| Page servers | | | 2.8 + 1.8 of 5 | 30 threads for a core, and 25 for the disk | |
| The disk | Load 0.75 | | | 49,000 reads of 693 MB/s, 1.7 ms each; 5,000 writes of 151 MB/s | |

So there is no long tail among the machines. They mostly waited, with 10 cores idle, for two page servers whose disk and five cores were both full.
We had expected the disk alone. The longest stall, 466 ms, falls in the first two seconds, while pgbench prepares its statements. On 0.5.0 it is 255.

## With the side tree, and then the disk's queue

Three runs of 45 s each, in turn, on the same data. The second column also has [runs of blocks](tight-leaves.md) in the pool.

| | [Side tree](side-tree.md), `ebbb7f20` | And [the queue](disk-queue.md), `bb658d44` |
|---|---|---|
| Payments: typical, ms | 18, 58, 25 | 4.2, 5.3, 3.9 |
| The slowest 1%, with the start | 1,486, 1,084, 1,052 | 788, 887, 917 |
| Reports a second | 20,748, 16,865, 15,220 | **14,996, 7,209, 9,318** |
| Their slowest 1%, ms | 257, 343, 390 | **1,796, 5,355, 3,296** |
| Replicas' mean reports, half / 90% / last, in the third run | 125 / 136 / 137 ms | 195 / 209 / 212 |
| Dump, MB/s | 372, 290, 239 | 353, 263, 297 |
| The disk's load | 0.60, 0.57, 0.59 | 0.47, 0.44, 0.51 |
| Primary: cores, and who waits | 4.0 + 1.3. Loans 314 (5.7 ms), the log 210 (5.9) | 4.0 + 1.6. Loans 67 (1.2), the log 78 (2.2) |
| Replicas | 8.0 + 2.4 of 12. Admission 979, loans 727 | 7.2 + 2.4. **Memory 995** (1.4 s), loans 653 |
| Page servers | 3.1 + 1.6 of 5 | 2.8 + 1.8 of 5 |

The side tree moved the limit from the disk to the cores of the page servers and replicas. The queue made payments quick, and reports worse:
scans now waited long at the page servers, and the replicas' sessions queued for memory. The hosts took up to 1.2 cores in four of the six runs.

## With tight leaves, and then quicker confirmations

A is `129b9a6d`, which adds [tight leaves](tight-leaves.md), [runs on disk](runs-on-disk.md) and the parallel index build. B is `fb4e2346`, which adds to that
[looser limits on loans, and costly sessions that wait to be admitted](disk-queue.md), [quicker confirmations](confirming-every-reply.md), smaller queues on page servers, and lenders' prefetching.

A loaded the data, once, and the host took no cores meanwhile. The parts' spread and the kernel's share were not kept.

| Phase | Took | Before | Cores: primary, replicas, page servers | Idle | How many waited on the primary, and for what |
|---|---|---|---|---|---|
| Loading `transfers` | 86 s | 82 s | 6.1, 1.8, 3.4 | 14.5 | A page's latch 1.0, the log's sync 0.7, saving a batch 0.7, the page servers' replay 0.6 |
| Its index | 88 s | 178 s, on two cores | 4.3, 0.6, 1.4 | 25.4 | Loans 5.5 (3.0 ms each), temporary files 2.1 |
| Loading `accounts` | 242 s | 264 s | 4.9, 1.6, 2.6 | 18.2 | The page servers' replay 2.6 (2.5 ms), a latch 1.0, saving a batch 0.9, the log's sync 0.9 |

Six runs followed on that data, in the order below. The last had every check, and no run found a wrong answer. Bold figures miss their floor.
Payments are offered at 40,000 a second, and none failed. The first run's waits were not kept.

| | Floor | A, 45 s | B, 45 s | A, 45 s | B, 45 s | A, 45 s | B, 180 s |
|---|---|---|---|---|---|---|---|
| Cores that the host took | | 0.0 | 0.0 | 0.0 | 0.8 | 0.0 | 0.3 |
| Commits a second | 99% of 40,000 | 39,924 | 39,882 | 39,945 | 39,900 | 39,933 | 40,026, 40,035, 40,000 by minute |
| Typical, ms | | 3.7 | 3.1 | 3.4 | 6.1 | 3.5 | 3.7 |
| The slowest 1% | 25 in each minute | **986** | **631** | **801** | **909** | **724** | **861**, 21.7, 19.4 |
| The longest stall | | 498 | 403 | 507 | 517 | 473 | 494, 12, 16 |
| Reports a second | 20,000 | 27,681 | 25,877 | 24,346 | **17,565** | **19,988** | **16,984** |
| Their slowest 1%, ms | 500 | 272 | 279 | 246 | 280 | 291 | 342 |
| Replicas' mean reports, half / 90% / last, ms | | | 62 / 104 / 113 | 70 / 112 / 112 | 95 / 138 / 149 | 91 / 130 / 138 | 103 / 216 / 226 |
| Lag, slowest 1%, ms | 50 | 15 | 14 | 14 | 13 | 13 | 12 |
| Dump, MB/s | 500 | 531 | 542 | 542 | 516 | 523 | **490** |
| Its workers, half / 90% / last, s | | | | | | | 181 / 194 / 194 |
| The disk's load | At most 0.6 | 0.29 | 0.30 | 0.34 | 0.32 | 0.37 | 0.28 |
| Primary: computing + kernel, of 8 cores | | 5.9 | 4.0 + 1.7 | 4.1 + 1.7 | 4.2 + 1.6 | 4.1 + 1.7 | 4.4 + 1.8 |
| Waiting for a worker, the log, a lookup's loan | | | 68, 60, 38 | 84, 66, 42 | 169, 123, 52 | 80, 67, 49 | 93, 81, 44 |
| Replicas, of 12 | | 12.0 | 8.9 + 3.1 | 9.1 + 2.8 | 8.9 + 2.9 | 9.0 + 2.8 | 9.0 + 2.9 |
| Waiting for admission, a worker, a lookup's loan | | | 1,038, 843, 592 | 1,015, 863, 668 | 1,061, 857, 559 | 1,008, 829, 962 | 1,053, 841, 646 |
| Page servers, of 5 | | 3.9 | 2.2 + 1.4 | 2.6 + 1.6 | 2.4 + 1.6 | 2.7 + 1.6 | 2.5 + 1.2 |
| Waiting for a core, a lookup's turn, the disk | | | 5, 72, 3 | 10, 4, 7 | 9, 6, 10 | 16, 18, 17 | 6, 17, 6 |

In B's first run, 117 more waited at the page servers for replay, 64 ms each. We do not know why. Memory is no longer among the replicas' six largest waits.
B's page servers used less CPU than A's, 3.6 to 3.9 cores against 3.9 to 4.4, but two of its runs also served fewer reports. These runs show no gain from B in reports:
the rate fell from run to run on both builds, and the host took cores only from B.

The full run misses three floors. Payments miss only in the first minute, which holds a stall of 494 ms, where the later minutes' longest is 16.
We guess that it is still pgbench preparing its statements, and that the backlog drains slowly: without the first two seconds, that minute's slowest 1% is still 671 ms.
What stands in the way of reports, and probably of the dump, is the replicas' CPU. They used 11.8 to 12.0 of their 12 cores in every run, while the page servers and the disk had room.
Their CPU for each report, with replay and the dump counted in, rose from 0.43 ms in the first run to 0.70 in the last, and the slowest replica's mean report took twice the middle one's.
Neither cause was measured. We guessed that the rows which payments add make reports dearer, [which was right](cheaper-loans.md), and that the slowest replicas are those that serve the dump, which was not.

## With borrowing replicas, cheaper loans and a quicker start

`096a2997`, with workers' polling as `8e174213` has it. Nine of the replicas [only borrow](../docs/borrowing-replicas.md). One run of each, in this order, on an EPYC.
Payments and sampled reports were checked, and were right. The books and the dump's rows were not. A profiler ran for 6 s of the first and the last.

| Phase | Took | The limit | Half / 90% / the last | Cores: primary, replicas, page servers | Idle | Why the last were last |
|---|---|---|---|---|---|---|
| Loading `transfers` | 76 s | 170 s for both tables | Parts: 41 / 69 / 75 s | 6.7, 2.1, 3.8 | 12.6 | They began last |
| Its index | 100 s | 25 s | One statement | 3.8, 0.5, 1.2 | 26.1 | |
| Loading `accounts` | 231 s | | Parts: 121 / 217 / 231 s | 5.4, 1.8, 2.8 | 16.8 | They began last |

| | Floor, or limit | 34 GB, 180 s | 24 GB, 80 s | 24 GB again, 40 s |
|---|---|---|---|---|
| Cores that the host took | | 0.8 | 3.1 | 1.7 |
| Commits a second | 99% of 40,000 | 39,999 | 39,747 | 39,944 |
| Typical, ms | About 1.2 at best | 4.0 | 237 | 7.7 |
| The slowest 1% by minute, without the first 2 s | 25 | **926**, **721**, 21 | **2,887**, **1,202** | **1,590** |
| The longest stall | | 325 | 461 | 749 |
| Reports a second; their slowest 1%, ms | 20,000; 500 | 28,239; 233 | **14,523; 680** | **11,736; 1,085** |
| Replicas' mean reports, half / 90% / last, ms | | 59 / 129 / 141 | 131 / 170 / 171 | 157 / 175 / 192 |
| Lag, slowest 1%, ms | 50 | 14 | 20 | 12 |
| Dump, MB/s | 500 | 537 | **373** | **386** |
| The disk's load | 0.6; about 0.25 at best | 0.20 | 0.33 | 0.45 |
| Primary: computing + kernel, of 8 cores | | 4.4 + 1.7 | 4.4 + 1.5 | 4.1 + 1.5 |
| Waiting for a worker, the log, a lookup's loan | | 170, 106, 61 | 394, 241, 107 | 162, 138, 119 |
| Replicas, of 12 | | 9.3 + 2.5 | 7.6 + 2.2 | 6.7 + 2.1 |
| Waiting for admission, a worker, a scan's loan | | 886, 882, 56 | 1,090, 483, 541 | 1,223, 243, 747 |
| Page servers, of 5 | | 2.2 + 1.0 | 2.6 + 1.5 | 2.8 + 1.7 |
| Waiting for a core, a scan's turn, the disk | | 4, under 1, 2 | 18, 435, 44 | 22, 616, 88 |

With 34 GB only the payments' tail is left. [The start's backlog](the-nights-start.md) was gone within the third second. But two more formed, in seconds 20 to 60 and 60 to 100,
with no stall, while reports fell by a quarter too. We take those for the host, since the primary has about a third to spare on a quiet one and nothing when 3 cores are taken. The host's share was not kept by time, so that is not shown.
In the other windows of 20 s the slowest 1% was 18 to 23 ms, which leaves little room.

The last replicas are the two voters. Of a replica's time, statements take 20%, range summaries 11, recent activity 7, the dump 12, replay 13, sending and receiving 8, the log 6, loans' threads 6 and eviction 3.
Of the primary's, executing takes 35%, look-ahead with its loans 20, sockets 13, the log's threads 12, binding 5 and loans' threads 4.

With 24 GB both runs were mostly spent [putting the page servers' caches right](cheaper-loans.md#with-24-gb). In their last 10 to 40 s reports ran at 18,000 to 20,000.

## Three runs in a row

`f7a0e411`, which also spaces batches of log further. Three runs of 180 s with 34 GB, on the same data, on an EPYC. The first had every check, and every answer was right.
The others checked payments and sampled reports. Loading took 297 s and the index 109. **None held every floor:** each missed the payments' p99, and nothing else.

| | Floor, or limit | First | Second | Third |
|---|---|---|---|---|
| Cores that the host took; in its worst 10 s | | 1.0; 2.8 | 0.4; 1.2 | 0.8; 2.5 |
| Commits a second | 99% of 40,000 | 39,967 | 39,989 | 39,968 |
| Typical, ms | About 1.2 at best | 4.9 | 4.4 | 5.5 |
| The slowest 1% by minute, without the first 2 s | 25 | **1,699**, **340**, 21 | 24, 22, **27** | **816**, **380**, 22 |
| The longest stall | | 840 | 297 | 299 |
| Reports a second; their slowest 1%, ms | 20,000; 500 | 28,119; 164 | 24,310; 185 | 20,198; 226 |
| Replicas' mean reports, half / 90% / last, ms | | 64 / 105 / 111 | 76 / 129 / 132 | 91 / 145 / 150 |
| Lag, slowest 1%, ms | 50 | 13 | 13 | 12 |
| Dump, MB/s | 500 | 534 | 556 | 549 |
| Its workers, half / 90% / last, s | 182 | 181 / 185 / 186 | | |
| The disk's load | 0.6 | 0.16 | 0.18 | 0.20 |
| Primary: computing + kernel, of 8 cores | | 4.5 + 1.4 | 4.5 + 1.4 | 4.5 + 1.4 |
| Waiting for a worker, the log, a lookup's loan | | 186, 136, 62 | 85, 95, 56 | 171, 135, 69 |
| Replicas, of 12 | | 9.5 + 2.3 | 9.7 + 2.2 | 9.3 + 2.3 |
| Page servers, of 5 | | 2.3 + 1.1 | 2.6 + 1.1 | 2.9 + 1.2 |

The host's share was kept by time. From second 20 on, every window of 10 s with a p99 over 50 ms had at least 0.9 cores taken, and windows with at most 0.5 had 12 to 28 ms.
So the long backlogs follow the host, and the calm tail is still too near the floor. In the first run the host also took 3.5 cores during the start.
The third run's start is not explained by it: the backlog grew to 1.2 s with 0.1 cores taken. We guess at the page servers' caches after the restart.

Reports still fall from run to run, by 28% over 14 million transactions, and a fourth run would probably have missed. The page servers' CPU and disk reads rise meanwhile.
The last replicas were presumably the two voters again. The primary uses 5.9 cores, against 6.1 before the batches were spaced.

## Three runs that held

`551fae85`, which adds [the evictor's breaks and a fourth core for the writers](the-tail-of-the-night-on-disk.md), cheaper reports, a quicker index build, and page servers that reload their hot pages after every start.
Three runs of 180 s with 34 GB, on the same data, with every node started again before each, on an EPYC. The third had every check, and every answer was right.
The others checked payments and sampled reports. **Each held every floor.** This host was also far quieter than the last, so the table does not say what each change gained.

| Phase | Took | The limit | Half / 90% / the last | Cores: primary, replicas, page servers | Idle |
|---|---|---|---|---|---|
| Loading `transfers` | 77 s | 170 s for both tables | Parts: 40 / 68 / 76 s | 6.8, 2.2, 2.9 | 12.9 |
| Its index | 62 s | 25 s | One statement | 5.2, 0.8, 1.8 | 23.8 |
| Loading `accounts` | 195 s | | Parts: 100 / 181 / 195 s | 6.2, 2.1, 3.5 | 14.2 |

| | Floor, or limit | First | Second | Third |
|---|---|---|---|---|
| Cores that the host took; in its worst 10 s | | 0.0; 0.0 | 0.1; 0.3 | 0.0; 0.3 |
| Commits a second | 99% of 40,000 | 39,997 | 39,989 | 39,970 |
| Typical, ms | About 1.2 at best | 3.6 | 3.9 | 3.7 |
| The slowest 1% by minute, without the first 2 s | 25 | 8.6, 12.6, 13.8 | 12.6, 16.1, 21.3 | 13.5, 15.8, 15.5 |
| In windows of 10 s, after the first | | 7 to 20 | 8 to 39 | 8 to 24 |
| In the first, second and third second | | 376, 292, 9 | 371, 316, 8 | 363, 312, 8 |
| The longest stall | | 217 | 219 | 238 |
| Reports a second; their slowest 1%, ms | 20,000; 500 | 39,601; 127 | 28,272; 169 | 29,133; 165 |
| Replicas' mean reports, half / 90% / last, ms | | 46 / 61 / 76 | 62 / 107 / 111 | 64 / 96 / 97 |
| Lag, slowest 1%, ms | 50 | 16 | 16 | 16 |
| Dump, MB/s | 500 | 640, too high | 570, too high | 550 |
| Its workers, half / 90% / last, s | 182 | | | 182 / 182 / 183 |
| The disk's load | 0.6 | 0.16 | 0.16 | 0.17 |
| Primary: computing + kernel, of 8 cores | | 4.4 + 1.5 | 4.6 + 1.5 | 4.4 + 1.5 |
| Waiting for a worker, the log, a lookup's loan | | 42, 72, 50 | 61, 80, 53 | 50, 76, 52 |
| Replicas, of 12 | | 9.7 + 2.2 | 9.8 + 2.2 | 9.8 + 2.2 |
| Waiting for admission, a worker, a lookup's loan | | 723, 870, 1,122 | 800, 901, 1,382 | 775, 888, 1,805 |
| Page servers, of 5 | | 2.4 + 1.0 | 2.7 + 1.1 | 3.0 + 1.1 |
| Writers, of 4 | | 1.4 + 1.1 | 1.4 + 1.2 | 1.4 + 1.2 |

The first two dumps were counted at their sockets, with the protocol's bytes and a few unthrottled seconds after the night.

The start's backlog was gone by the third second every time. The last section's slow start was probably page servers that ignored their list of hot pages when they began with queued changes, which has been mended.

The tail is lowest in each run's first half minute, at 7 to 12 ms, and then rises. We guess that the primary's pool is full by then, and that eviction still costs some of it. That was not traced.
The primary's CPU is as it was, at 146 to 151 µs a payment, so a host that takes two or three cores would probably still make it miss. The page servers' CPU still rises from run to run.
