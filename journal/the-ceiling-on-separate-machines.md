# What stops writes on page servers, on separate machines

**The primary's packets, and its workers' wait for a core. With both eased the night at 100 GB held 40,000 a second in two runs of three, and missed its p99 in all.**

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
