# What stops writes on page servers, on separate machines

**The primary's packets, and its workers' wait for a core. With both eased the night at 100 GB holds 40,000 a second, and misses its p99. [The last runs](#fourth-question) say why.**

## First question

[The last run](the-night-at-100-gb-on-many-machines.md) stopped at 20,000 to 27,000 a second, and [one machine with a delay](loans-over-a-distance.md) did not show that.
Where does a payment's time go on real machines, and how much of the ceiling is theirs? The smallest cluster that answers it has no report replicas:
the primary, two voters, the eight page servers that two copies need, and a machine for the writers. The ten other replicas join only for the whole night.

The machines are virtual AMD EPYCs, with a round trip of 2 ms through tunnels that run on their own cores. `bench/watch_machine.py` gave the times. Every figure is from one run.

### The ceiling

Unthrottled, 1,024 writers made 30,000 a second, and 1.8 of the primary's 8 cores were idle, as before.

| Part of a payment | ms | Of which |
|---|---|---|
| A loan | 4.7 | The network's least is 2. The page server answers from memory at once, and from its disk in 0.5. Waits for its replay: none |
| Waiting for a worker, 3.4 times | 5.2 each | The workers lacked a core for 3.7 s of each second |
| From the commit to the reply | 9.7 | A batch is saved in 3.5, and the rest is that wait for a worker again |
| Admission, for one in four | 9.6 | It follows from the workers' queues |
| A miss under a lock, 19 a second | 5.6 | |

So it was none of the old suspects. There were two causes, and one machine has neither.

1. These guests' kernel packs threads onto few cores. A worker that shares its core with the tunnel falls behind, and no other can take its sessions.
2. The tunnel is one thread, and is full at about 120,000 packets a second. A payment is two packets, and its loans were nearly a third, since each of eight lenders got as many messages as one of two.

| Change | By itself | Verdict |
|---|---|---|
| `pin_workers`, with eight | 30,000 to 41,000 | |
| Eight workers on four cores, and Baton's other threads on the rest; or those on two | 36,000; 38,000 | No |
| **A primary with eight lenders pauses up to 2.4 ms between messages, not 0.6** | 39,500 to 45,000, in turn within a run. Loans took no longer: 5.1 ms against 5.0 | Kept |
| The writers on the primary's machine, with five pinned workers | 25,000, against 35,000 from another. pgbench took 1.25 cores | No |
| **Five pinned workers**; six; eight | At 40,000 offered, p99 was 33 to 150 ms; 43 to 103; and a backlog that stayed | Five |
| pgbench with **8 threads**, not 32 | p99 26 to 41 ms, from 34 to 66. The probe's fell from 30 to 17, along with a shorter pause | Its threads wait for cores too |
| Holding cached answers for those from the disk | Not built. By the times above most would still leave in two messages | |

We first took 32 threads to shorten pgbench's start. It prepares each statement in a round trip of its own while its schedule runs, so with 8 it begins up to 3 s behind, and with 32 by 0.7.
**The first minute therefore misses any p99, in the probe too.**

### The machines' own limit

`commit_probe` now borrows too. It uses TLS, which this night does not.

| Offered | 20,000 | 34,000 | 40,000 | 47,000 | Unthrottled |
|---|---|---|---|---|---|
| No loans, 16 threads: p99, ms | | | 15 | 18 | 73,000 a second |
| Loans every 2 ms, 32 threads | | 29 to 40 | 30 | 32 to 35 | 64,000 |
| Loans every 1 ms, 8 threads | 12 | 15 | 17 | Not run | |
| The same on the third question's machines, while the host took 2 of the primary's cores | | | 18 to 23 | A backlog | 57,000 |

So these machines allow 40,000 within 25 ms, with little to spare. No run with loans held 47,000 within that.

### The whole night

For ten minutes with 32 threads, and every answer right: 39,992 commits a second, 64,229 reports with a p99 of 112 ms, lag's p99 36 ms and a dump of 550 MB/s.
**The commits' p99 was 360 ms in the first minute, and then 51 to 139.** The hosts took 0.1 cores from the primary and 0.5 from the writers.

## Second question

Does the night at ten times the memory, with full copies and TLS, now hold 40,000? It last ran at 30,000. The same machines answer that, without the page servers.

It holds the rate, and misses two floors. Every answer was right. Writes alone reached 72,000 a second, where they had reached 48,600.

| Commits a second | p99 by minute, ms | Reports a second; p99 | Lag, p99 | Dump |
|---|---|---|---|---|
| 39,986 | **2,246**, 19, **75, 35, 46, 49, 47, 474, 910, 92** | 41,794; 261 ms | **549 ms** | 549 MB/s |

The tail grew when merging began, after 150 s. A request then took 5.3 ms in the server, from 3.2, and the workers 3.4 of their five cores, from 2.6. The eighth and ninth minutes were not traced.
The host took 1.0 cores from the writers. The worst replica was the one from which it took 0.9 of 4, and whose disk gave a quarter of the others' reads.

## Third question

Replay, loans and splits have all been made cheaper since the first answer. What is the night's p99 at 100 GB now, beside the probe's on the same machines? That takes all 22 again.

| Run | Commits a second | p99 by minute, ms | Reports a second; p99 | Lag, p99 | Dump | Cores that the host took from the writers |
|---|---|---|---|---|---|---|
| Ten minutes, with every check | 39,991 | **2,912, 902, 2,723, 2,334, 87, 1,228, 488, 1,232**, 23, 19 | 65,751; 124 ms | **73 ms** | 550 MB/s | 1.4, so it does not count |
| Five minutes, without the books or the dump's rows | **39,148** | **3,935, 48, 50, 2,110, 5,810** | 63,981; 118 ms | **132 ms** | 570 MB/s | 0.2, and on average 0.9 from the primary. So it counts |

Both were worse than the first answer. Every answer that was checked was right. In half a minute of the first with a p99 over 500 ms, the host took 2.8 of the writers' 8 cores, and no request took over 100 ms in the server. So that backlog was pgbench's. The other bad minutes were not watched.
We guess that they were the hosts' too, since the probe fell behind between the two runs, when 2 of the primary's cores were taken. **A fault of the newer code is not ruled out,** because the older was not run on these machines.
Writes alone reached 52,000 a second.

### Where the time goes

From the ten minutes' run and its load. The machines' figures are of that half minute.

| Phase | The limit | Took | Half / 90% / the last | Computing + kernel, cores | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|
| Loading `transfers` | About 65 s: 28 GB of text through a tunnel of 450 MB/s | 84 s | Parts: 49 / 77 / 83 s | Not watched | | They began last |
| Its index | 37 s, at 0.45 µs a row on five workers | 57 s | One statement | Not watched | | |
| Loading `accounts` | About 160 s, likewise | 323 s | Parts: 163 / 292 / 324 s | Not watched | | They began last |
| A payment | 5.4 ms: round trips to the client, to a voter and for half of them to a lender, and a sync. The probe's median is 9 | 6.3 ms in the server, and a median of 15 at the client | | Primary 3.0 + 2.1 of 8. Of those, workers 2.9 and the tunnel 1.5 | 154 sessions for the log (3.9 ms), 97 loans (4.0), 69 for a worker (0.6) | pgbench's start, and its stolen cores |
| Reports | The replicas' 48 cores | Typical 25 ms | Replicas' busy cores: 3.3 / 3.5 / 3.5. p99: 124 ms for all, 207 on the worst | 2.0 + 1.3 of 4 | 276 loans of lookups on each (8.5 ms), 92 for a worker | No replica stood out in CPU. The worst was not identified |
| Page servers | | | Busy cores: 1.6 / 1.7 / 1.7 | 0.7 + 0.9 of 4, sending 97 to 131 MB/s | Under one for replay | The one that sent least lost 1.1 cores to its host |
| The dump | 182 s, since it is held to 550 MB/s | Three passes in 600 s | Not kept on separate machines | Among the replicas' | Loans | |

Not tried: losing a page server and the primary during the night, and more than one machine for the writers.

## Fourth question

The third answer left three things open. Is the newer code slower than the first answer's? Which rate can the probe hold within 25 ms, and does the night hold 85% of that? And whose are the bad minutes?
Only the same machines can say, so it takes the 22 again, each watched throughout. Fourteen of them then run ten times the memory.

Ten times the memory in fact ran on fourteen other machines, at the same time, and so did [a terabyte](three-terabytes.md#second-question) and [1,000 replicas](a-thousand-replicas.md#with-enough-lenders). Some may have shared hosts.
All were virtual AMD EPYCs.

### The hosts

They were busier than before. A machine whose cores all spin loses nothing, but one that sleeps and wakes loses 0.1 to 4 of its 8, and which machine that is changes within minutes.
So what counts as stolen seems to be a halted core's wait for its host. A thread that sleeps 0.3 ms woke 0.2 to 3 ms late at p99 on most machines, and 13 on one page server.

| Tried | Result | Verdict |
|---|---|---|
| A spinner of the lowest priority on every core, so that none halts | The probe made 17,000 a second with one on each machine, and 2,000 with them on the primary and writers alone at a lower weight. We do not know why | No |
| pgbench on three cores of eight, so that they halt less | Its machine lost 0.1 to 0.7 cores, where five or six cores lost 0.3 to 4. Those were other minutes, and partly other machines | Kept |
| Choosing machines: the primary and writers are the quietest two of twelve, and that page server was replaced | Its 16 shards were rebuilt in 4 minutes. The quietest machine of all lost 2 to 4 cores five minutes later | Done, and of little use |

| The probe's p99 in ms, in runs of 15 or 20 s without their first two | 20,000 | 30,000 | 40,000 | 47,000 |
|---|---|---|---|---|
| With eight lenders, on the night's machines | 45 | 33 | 251 | Not run |
| The same, with the writers on another machine or before that replacement | 65 and 1,374 | 179 to 1,047 | 680 to 4,418 | 1,626 |
| With no loans, on the machines of ten times the memory | | 22 | 15 | 24 |

**With lenders, the probe held no rate within 25 ms.** So there is no 85% to hold. We ran the night at 25,500, which is 85% of the rate at which it came nearest. Without loans it held 47,000, so ten times the memory has no such excuse.

### The older build

The first answer's build was `59553128`, and the newer is `be1079f4`. Every node was killed and started with one and then the other, on the same data, for an unthrottled night.
The figures are of 8 s, soon after the writers began and from cold caches. Those runs were cut off before their checks.

| | `59553128` | `be1079f4` |
|---|---|---|
| Commits a second | 44,900, 40,000, 33,600 | 43,000, 35,200, 40,900 |
| Cores that the host took | 0.1, 0.1, 0.8 | 0.2, 0.4, 0.2 |
| The workers' CPU for each, µs | 81, 88, 98 | 86, 97, 86 |

The means are 39,500 and 39,700, and each run is about where its host puts it in the next table. **So no regression shows,** though one of under a tenth could hide here.
The third answer's seconds of backlog came back without any change of code, whenever the hosts were busy.

### What was Baton's

In the first four minutes of the first night the primary was saturated, and its rate followed its host:

| Cores that the host took, in spans of 5 s | Under 0.15 | To 0.45 | To 0.85 | More |
|---|---|---|---|---|
| Spans | 16 | 15 | 9 | 6 |
| Commits a second | 46,000 | 39,900 | 35,700 | 32,200 |
| The workers' CPU for each, µs | 80 | 93 | 98 | 105 |

So it had too little in hand. Yet 1.8 cores were idle, while the five workers waited 0.9 s of each second for theirs. The kernel wakes a thread on its waker's core, and a pinned worker cannot leave.
We moved the other threads by hand every 4 to 6 s of two unthrottled nights.

| The other threads run | Commits a second, first night | Second | The workers lack a core, s of each |
|---|---|---|---|
| Anywhere | 52,100 (46,800 to 56,100) | 47,900 (40,300 to 54,100) | 0.9 to 1.0 |
| Anywhere, but those of the log and the loans on the three cores with no worker | | 53,300 (48,900 to 58,200) | 0.8 |
| **All on those three** | 54,400 (40,100 to 60,800) | 57,200 (55,500 to 60,200) | 0.5 to 0.6 |

That is 11% over both nights, and the lowest figure of the last row is from a span that lost 1.3 cores. The rest of the wait is for the tunnel's threads, which are not ours.
`pin_workers` now does this by itself. A node that restarts itself first takes all its cores back, or the new process would have only those three.

### The nights

Each ran once, for ten minutes, with pgbench on three cores. Those with a star checked payments and sampled reports, but not the books or the dump's rows. Every answer that was checked was right.
The other threads were moved by hand, except in the last run, which had the change itself and lasted five minutes. In the second, only those of the log and loans were moved.
The first three had `be1079f4`.

| Night | Threads moved | Commits a second | p99 by minute, ms | Reports a second; p99 | Lag, p99 | Dump, MB/s | Cores taken from the primary; writers |
|---|---|---|---|---|---|---|---|
| 100 GB | No | 39,995 | **3,013, 8,971, 8,361, 6,084, 66, 909, 1,077, 253, 114, 57** | 76,421; 104 ms | **62 ms** | 550 | 0.3; 0.3 |
| 100 GB\* | Some | 25,495 of 25,500 | **44, 41, 33, 30, 36, 34, 37, 113, 34, 33** | 78,799; 94 ms | **62 ms** | 572 | 0.3; 0.3 |
| 100 GB\* | Yes | 39,984 | **1,033, 47, 80, 72, 49, 64, 54, 55, 43, 80** | 69,138; 104 ms | **73 ms** | 573 | 0.2; 0.2 |
| Ten times, with TLS | No | 39,986 | **1,387, 2,739, 10,062, 1,436, 128, 1,017, 400, 483, 791, 75** | 56,850; 171 ms | **70 ms** | 550 | 0.1; 0.7 |
| The same\* | Yes | 39,980 | **162, 47, 76, 159, 76, 348, 252, 108, 616, 314** | 41,852; 204 ms | **476 ms** | 576 | 0.1; 0.7 |
| The same\*, just after a restart | Yes | 25,500 of 25,500 | **1,024, 46, 26, 27, 28** | 39,398; 193 ms | 41 ms | 577 | 0.3; 1.0 |

The third is not better by the move alone. Its primary had warmer caches, and borrowed 0.36 pages for a transaction where the first had 0.66. It also had 24 threads of pgbench, and not 16. A first trial of 70 s from cold caches made 37,297 a second.

The bad minutes:

- At 100 GB with the threads moved, there was one. For 20 s the host took 1.1 to 1.5 of the primary's cores.
- At ten times, the second to fourth minutes of the first run were the writers'. Their host took 2.4 to 4.3 cores, the primary got 25,000 requests a second, and half of it was idle.
- Its later minutes were Baton's. The primary's reads grew from 60 to 260 MB/s as its queues filled and took their share of the cache, and then merging began. It was left with under two idle cores, so the loss of half a core made a backlog.
- In the second run, nearly all spans over 300 ms came as the writers lost 1.3 to 2.9 cores. Some of 100 to 300 came with quiet hosts, and we did not find their cause. In its first minute p99 was 17 to 28 ms.
- That run's worst replica was the one that lost most cores. Its disk fell from 600 MB/s to 160 at those times. Replay did not wait for its reads on average, so the lag may be the probe's own read in the reports' queue. That was not traced.

Lag misses at 100 GB at either rate. The replicas' machines are full of reports, and the worst lost up to 2.3 of their 4 cores.

### Where the time goes

From the third and fifth nights, and the load.

| Phase | The limit | Took | Half / 90% / the last | Computing + kernel, cores | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|
| Loading `transfers` | 65 s, through a link of 450 MB/s | 147 s | Parts: 76 / 134 / 147 s | Primary 2.7 + 1.6 of 8 | Its sessions, for their client. That sent 250 MB/s | They began last |
| Its index, before [the last changes](bulk-loads.md#every-core-to-the-end) | 37 s | 71 s | | 2.9 + 1.4 | Of five fibers, 1.2 for temporary files and 0.7 for loans | One range was longer |
| Loading `accounts` | 160 s | 365 s | Parts: 216 / 344 / 365 s | Not kept | The client, and at times the page servers' replay | They began last |
| A payment at 100 GB | 5.4 ms. The probe's median was 13 to 15 | 8.6 ms in the server, and a median of 12.4 at the client | | Primary 3.4 + 2.3 | The log 5.9 ms and loans 1.9, both with the wait for a worker afterwards. All waits for a worker 3.3, and admission 0.6 | The hosts |
| Reports | The replicas' 48 cores | Typical 25 ms | Replicas' busy cores: 3.2 / 3.2 / 3.3. p99: 104 ms for all, 128 on the worst | 1.9 + 1.2 of 4 | Not kept | No replica stood out |
| Page servers | | | Busy cores: 1.6 / 1.8 / 1.8 | 0.8 + 0.9 of 4, sending 125 to 151 MB/s | | Three lost 0.5 to 0.7 cores |
| A payment at ten times | 4.5 ms. The probe's median was 5 | 7.2 ms in the server, and a median of 11.7 at the client | | Primary 3.7 + 2.0 | The log 5.0 ms and the disk 1.3, likewise. Workers 4.0, and admission 0.8 | The writers' host, and a nearly full primary |
| Its reports | The replicas' disks and cores | Typical 38 ms | Replicas' reads: 520 / 608 / 645 MB/s. p99: 204 ms for all, 435 on the worst | 2.3 + 1.2 | On the worst, nearly every session for the disk | Its host |

Not tried: losing a page server and the primary during the night, and the writers on the primary's machine again.
