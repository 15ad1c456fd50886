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
