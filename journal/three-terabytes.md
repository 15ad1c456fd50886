# Running 3 TB

## Question

[The limits between 100 GB and 3 TB](terabytes.md) were each shown on a small database with the same proportions. What else costs as much as the whole database, and should not?
Even at one sector for each page, two copies take 276 GB, and a test machine's disk holds 24. So it takes nineteen page servers, to have room after losing one, and three voters.

## What was run

`bench/run_terabytes.py --gigabytes 4200` has 3.23 billion rows of 1.3 kB in about 263 million pages, which is as many as the night has at 3 TB. A page packs to one sector.
**So this tests maps, inner nodes, counters and whatever visits every page, and not the disks' bandwidth.** The voters had 8 cores and 8 GB of `memory`, and the page servers 4 and 12 GB, on virtual AMD EPYCs.
Each step ran once. Payments were offered at 10,000 a second, and every one that was acknowledged was found afterwards.

| Step | Took | Target | Most GiB: voters; page servers |
|---|---|---|---|
| Load, with 548 GB of log, into 338 GB of files | 43 minutes for the last nine tenths, at about 92,000 pages a second. [It began at 35,000](bulk-loads.md#across-a-network) | | 7.8; 11.0 |
| Pay | 10,013 a second, p99 30 ms. A sixteenth of the changed balances were checked | | 7.8; 11.6 |
| Kill and restart all 22 nodes, and etcd | Commits stopped for **17 s**. Two went on the processes' ending, page servers then opened in 5 to 7, and the election took 11 | 30 s; goal 10 | 7.8; 11.8 |
| Kill the primary | **1.1 s** | 5 s; goal 2 | 7.4; 9.5 |
| Hold a snapshot on a replica, for 30 s | Ten million rows had the same sums before and after | | Not noted |
| Lose a page server | Its 7 shards had new copies after 17 minutes: see below | | 8.0; 10.4 |
| Index | **Not finished.** 222,000 pages a second once the cache was full, so 20 minutes by arithmetic. Before that, 53,000 | | 7.8 |
| Sum a column | **Not finished.** 100 million rows took 49 s beside the index build, so 26 minutes | | |
| Check | **Not finished.** After a minute it expected 73 more, for one node's rows | | |
| Back up | **Not finished.** It took in 250 MB/s, which is all that the machine's link gave, and had written 5 GB after 190 s | | |
| Drop | **Not finished.** Cleanup freed 200,000 to 250,000 pages a second, so about 20 minutes. After 12, a fifth of the room was back | | 8.0; 11.1 |

The restart had only the queues of 90 s of payments, and not the full ones that its target names. Steps were cut short because there was no time for five whole passes, and the backup might not have fitted a disk.

## What costs more than it should

| | Found | Done |
|---|---|---|
| A restart moved a third of all shards | 39 copies were under way where 7 were lost | [Fixed](bugs/shards-moved-after-a-restart.md) |
| Each page server has the maps of the whole database, though it holds a ninth of the pages | Shards are dealt out 16 pages at a time, so no page of a map is empty. At two thirds of the load, servers with 12 GB warned that their maps had outgrown their room. They stayed within `memory` | Open. It needs maps by shard, which is a new format |
| The room of abandoned copies did not come back within ten minutes | One server went on to fill its disk, gave its new shard up, and probably slowed the drop at first | Open, and not traced |
| A rebuild gives way to commits even when it is not what slows them | In 6 minutes under payments no shard was finished, while the primary's host took up to 2.4 cores. That it was the pace is inferred. Without payments a server copied about 19,000 pages a second, or a shard in 4 minutes | Open |
| A whole pass is bound by round trips | Its six scans have 130 to 190 loans under way in all, and most cores are idle. An index's scan borrows pages one by one until the cache is full | Open. Real pages are 13 times as large, and would fill the link first |
| A drop frees each page by itself, on one thread | Each gets a frame on the primary | Open |

The 17 minutes were thus 3 with too many copies, 6 under payments and 7 with the payers paused.

## Second question

Five steps were cut short. Do they end, with right answers, within `memory` and at the rates that they began with? And how long is a restart with full queues?
A third of the size lets each finish within an hour. It takes eight page servers and three voters.

**They all end, and every answer was right. The restart with full queues was not run,** since payments would have needed hours to fill them.

`--gigabytes 1400` made 1.08 billion rows in 96 million pages, on machines like the first. Their hosts were busy, and took up to 2 of the primary's cores. Each step ran once.
Page servers took at most 11.7 GiB of their 12, and voters 7.8 of their 8.

| Phase | The limit | Took | Half / 90% / the last | Computing + kernel on the primary, cores | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|
| Load, with 195 GB of log, into 107 GB of files | Not worked out | 881 s | Parts: 439 / 807 / 881 s | Not kept | Page servers slowed their replay to their checkpoints, on disks that were three quarters full | They began last |
| Index, before | 100 s: 44 GB of excerpts through a link of 450 MB/s | 307 s | | 0.9 + 1.3 of 8 | Six of its seven fibers, for loans of 4 ms | Its seven ranges were uneven |
| Index, with [many ranges and the next parent asked for ahead](bulk-loads.md#every-core-to-the-end) | The same | 166 s | | Not watched | | |
| A replica's sum, under 2,000 payments a second and beside the backup | The same | 278 s | | Not watched | | |
| Backup, of 5.8 GB, beside that sum | 110 s: a sector for each page through that link | 184 s | | Not watched | | |
| Check, before, of all three voters at once | 120 s for one, likewise | Stopped after two minutes, at 12,000 to 47,000 pages a second on each | | 1.0 + 1.9 | All seven fibers, for 64 leaves at a time | |
| Check of the primary alone, with the next 64 asked for ahead | The same | 563 s, or 171,000 pages a second | | Not watched | | |
| Drop | About 200 s, at 2 µs to clear a frame on one thread | It answered in 0.15 s, and nine tenths of the room were back in 309 | | Not watched | | |
| Kill and restart all, with nearly empty queues | | Commits stopped for 9.5 s | | | | |

- The check's gain is not shown by itself: the first shared its page servers with two other checks, the sum and the backup.
- The drop was no longer a matter of speed alone. It [held up all other cleanup](bugs/a-large-drop-stopped-cleanup.md). It now frees about 300,000 pages a second, where the first run had 200,000 to 250,000 on other machines.
  More threads were not tried. A full copy replays the drop on one thread at the same cost, so it would only fall behind. The way on is a record that frees a run of pages with no frames, which is a new format.
- A first restart stopped commits for 127 s, and that was our script's doing. It started seven page servers before their old processes had given up their ports. When they came back, no shard was copied.
