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
