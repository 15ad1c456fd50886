# The relay tree with 1,000 replicas

These runs were made for release 0.1.0, when each peer still had its own threads. They showed that the primary's
CPU and traffic stay level from 12 replicas to 1,000. [relay-tree.md](relay-tree.md) has the design.

`bench/run_relay_tree.py` made 5,000 pipelined payments a second between 200,000 accounts for five
minutes, with two closed-loop report sessions on every replica. Each size ran once, without TLS.

The machines were virtual, with AMD EPYC cores and 4 GB for each. The primary had 8 cores, shared with
the writers, and each synchronous replica 4. Replica machines had 4, shared with their report clients,
and were saturated. They differ in speed: among the 50, reports ranged from 11,600 to 25,600 a second.

| Replicas, besides the voters | Machines | Depth | Lag: median | Lag: p99 on the worst replica | Primary's cores | Primary's MB/s out | Reports a second | For each core | Commit p99 |
|---|---|---|---|---|---|---|---|---|---|
| 12, on an earlier build | 1 | 2 | 6 ms | 41 ms | 1.08 | 4.9 | 16,997 | 4,249 | 2.8 ms |
| 12 | 1 | 2 | 6 ms | 35 ms | 1.22 | 4.8 | 10,338 | 2,585 | 5.8 ms |
| 50 | 3 | 4 | 18 ms | 63 ms | 1.36 | 4.6 | 42,153 | 3,513 | 105 ms |
| 200 | 10 | 5 | 17 ms | 74 ms | 1.36 | 4.6 | 175,116 | 4,378 | 162 ms |
| 1,000 | 50 | 8 | 21 ms | 104 ms | 1.07 | 4.9 | 842,459 | 4,212 | 4.5 ms |

Compare 1,000 with the first line, which is the stricter. The three lines between ran last, and 35 s into
the run of 200 the primary's CPU time stepped from 1.0 to 1.4 cores. Its host was then found to be taking
an eighth of the machine's time, which is the likely cause of those commit latencies. The machine that gave
2,585 reports for each core with 12 replicas had given 4,336 with 20, so that column is rough.

Lag runs from a commit's acknowledgement to the first reply that shows it, about 600 times on each
replica. No report was cancelled. Every replica ended with each acknowledged payment and passed
`check.sql`, and sampled reports matched a recomputation. Of the 1,000 replicas' streams, 158 crossed
between machines, and etcd used 0.3 cores.

The cluster of 1,000 then went through these, under the same payments. Every answer checked was right.

| Fault | Replicas | Commits | Busiest 5 s |
|---|---|---|---|
| 5 machines destroyed at once, with both roots | The 900 others were fed again, the worst after 5.2 s. No report was cancelled, and a snapshot held on each saw no change | Longest stall 11 ms | Primary 1.2 cores, etcd 0.3 |
| All 900 killed and restarted at once | All were level again within 10 s. 880 were checked, since one machine was too slow to wait for | 9 ms | Primary 1.4 cores, etcd 1.8 |
| 680 restarted on empty disks | All answered within 105 s. Each copied once, and none from a voter | 14 ms in the first 55 s, when the payments ended | Primary 1.4 cores, etcd 1.2 |

`baton up --replicas 200` was ready in 6 s on one 4-core machine. Idle, on two such machines:

| Node | Resident memory | Share of a core | Threads | Open files |
|---|---|---|---|---|
| The median replica | 25 MB | 0.12%, 0.16% | 20 | 13 |
| The busiest relay | 28 MB | 0.55%, 0.68% | 36 | 21 |
| A synchronous replica | 26 MB | 0.68%, 0.94% | 24 | 17 |
| The primary, hearing from all 200 | 33 MB | 1.2%, 1.7% | 36 | 29 |
| etcd | 43 MB | 26%, 32% | 13 | 216 |

An empty node takes 17 MB of disk.

## Again for 0.4.0

`bench/run_relay_tree.py` ran once with 1,000 replicas as processes of one 32-core machine, in 20 groups with an address each, and 20,000 accounts. All followed throughout, seven
deep. Each had every acknowledged payment and passed `check.sql`, and 54 sampled reports and 100 held snapshots were right. They took 32 GB of memory and 21 GB of disk.
It says nothing of speed: 1,003 logs shared one disk, and 94 of the 500 payments offered each second were made, for 20 s.

## Over 10 GB, with no copies

A replica that keeps only a cache needs lenders, each of which then has a thousand borrowers. Do commits and lag hold with that, at 10,000 a second?
One machine cannot say, since a thousand replays alone take more cores than it has. It takes the fifty machines of the first run, three voters, and some full copies to lend.

There were six full copies on 4-core machines, 41 million accounts, and twenty replicas of 512 MB on each 4-core machine. All 1,000 answered within 41 s of their start.
Each run offered 10,000 payments a second for 90 or 120 s, and all were made. Every replica had each acknowledged payment and the primary's sums for 100,000 random accounts, and 300 to 6,800 sampled reports were right.

| Run | Reports offered; made | Commits' p50; p99, ms | Primary's MB/s out | Lag's median, ms | p99 of each machine's worst replica: half / 90% / last |
|---|---|---|---|---|---|
| First, just after the start | 20,000; 10,610 | **11,398; 23,880** | 57 | 23 | 74 / 202 / **2,326** |
| Three minutes later | 4,000; 3,997 | 2.3; 14 | 13 | 22 | 46 / 104 / **609** |
| All restarted, with fewer hedges | 20,000; **647** | 4.8; **8,088** | 108 | 19 | 128 / 2,686 / **4,577** |
| Five minutes later | 20,000; **3,733** | 2.3; 8.1 | 23 | 28 | 125 / 229 / **820** |
| Then | 1,000; 998 | 2.1; 8.1 | 19 | 24 | 84 / 214 / **1,673** |
| All restarted, with lenders learnt from a voter | 4,000; **855** | 2.6; 73 | 14 | 28 | 112 / 234 / **571** |

**The commits hold, and lag's p99 of 150 ms is missed on the worst replica in every run.** Each replica had 180 or 240 samples, so its p99 is nearly its longest. We did not find what the late machines waited for.
A replica's replay took 0.05 of a core, so 40,000 a second would fill these machines, and was not tried.

- Our first guess for the primary's traffic was [hedging](bugs/hedges-under-overload.md). That was a fault, but the run after its fix was as bad.
- The lenders' counts of threads showed the cause: only 300 borrowers knew of them. A replica read the list of members after 200 s, to spare etcd, and until then borrowed from the voters. It now asks a voter.
- After a change of primary, borrowers took the seats in the relay tree that full copies needed. In the third to fifth runs four lenders had none, and ran a second behind. Borrowers now have a tree of their own, which came after the last run.
- Six lenders are too few to fill a thousand cold caches. Each sent only 33 to 64 MB/s, in over 20,000 packets a second, with 2,000 threads.

## With enough lenders

The last run had too few lenders, and came before borrowers had a tree of their own. With both mended, is lag's p99 within 150 ms, and if not, what do the late machines wait for?
It takes the fifty machines again, and 24 lenders in place of six, so that each has 250 borrowers.

**All the reports are now made, and lag still misses on the worst replica. It follows the cores that each host takes.**

Two runs of 120 s offered 10,000 payments and 4,000 reports a second. Every answer was right, with 8,509 and 7,004 reports sampled. The tree was six deep.
For the second we destroyed the ten machines that had lost most cores, and put 25 replicas on each of the others. So four fifths of its caches were warm, and its machines were chosen.

| Run | Commits; their p99, ms | Reports; the worst machine's p99, ms | Lag's median, ms | p99 of each machine's worst replica: half / 90% / last | Machines within 150 |
|---|---|---|---|---|---|
| Fifty machines, just started | 10,000; 8.7 | 4,001; **20,275** | 18 | 174 / 466 / **1,855** | 20 of 50 |
| Forty | 10,007; 43 | 3,992; **1,982** | 23 | 83 / 379 / **1,206** | 27 of 40 |

| Cores of 4 that the host took, in the second run | Machines | Their worst replicas' p99, ms |
|---|---|---|
| Up to 0.1 | 10 | 36 to 109 |
| 0.2 or 0.3 | 13 | 50 to 183 |
| 0.4 to 0.9 | 16 | 78 to 432 |
| 1.6 | 1 | 1,206 |

In the first run the six worst machines were the six that lost over a core. Leaving out ten did not help the worst, since other hosts had turned busy three minutes later.
From cold caches, quiet machines had up to 185 ms. We did not part that into the probe's own first loans and the relays above them.

| Phase | The limit | Took | Computing, cores | Waiting, and for what |
|---|---|---|---|---|
| A commit reaching a replica | 17 ms: half of the 20 between batches, six hops of 1, and the probe's query | 18 and 23 ms | Replicas 62 of 200, and 56 of 160. The primary 1.4 and 1.5, sending 12 MB/s. etcd 0.3 | On the late machines, their hosts. Lenders were not watched while they worked |

Not tried: 40,000 a second, which by those cores would fill the machines.
