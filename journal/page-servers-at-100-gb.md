# Page servers from 1 to 100 GB

These runs were made for release 0.1.0, before pages were packed or changes queued. They showed that load and index
builds grow in step with the data, and that the page servers' CPU limits the night.

## Set-up and figures

`bench/run_scale.py`, which has since been retired, one step at a time, with two copies of each page and no TLS. The virtual
machines have 4 GB of memory a core and 24 GB of free disk. Their network is a tunnel that runs on
their own cores, with a round trip of about 2 ms, and their processors differ by up to two times.
Each figure is one run. The writers run on the primary's machine, pipelined and Zipfian, in a closed loop.

| Size | Primary | Synchronous replicas | Other replicas | Page servers |
|---|---|---|---|---|
| 1 and 10 GB, each node with `memory = "4GB"` | 8 cores | 2 of 2 cores | 2 of 2 cores | 5 of 2 cores |
| 100 GB, with 5 to 26 GB of `memory` a node | 8 cores | 4 and 2 cores; 4 and 8 for the night | 10 of 2 cores, for the night | 12 of 2 cores |

| | 1 GB, full copies | 1 GB, page servers | 10 GB, full copies | 10 GB, page servers | 100 GB, page servers |
|---|---|---|---|---|---|
| Accounts | 4.2 million | 4.2 million | 42 million | 42 million | 410 million |
| Load | 17 s | 18 s | 170 s | 172 s | 1,502 s |
| Index build | 3.3 s | 3.3 s | 34 s | 36 s | 399 s |
| Dump, on every replica's machine | 3.9 s | 3.6 s | 54 s | 64 s | 650 s, in the night |
| `check.sql` on one replica | 1.5 s | 1.2 s | 97 s | 349 s | Not run; the totals took 174 s on 12 |
| A new replica's first answer | 10 and 12 s | 1.4 and 2.6 s | 85 and 265 s | 0.4 and 0.6 s | 0.2 s |
| A killed replica's first answer | 6.4 and 9.9 s | 0.2 and 0.3 s | 4.4 and 4.5 s | 0.2 and 0.3 s | 0.2 to 0.3 s |
| Writes alone, a second | 26,500 | 25,900 | 16,600 | 8,600 | 11,200 |
| Their p99, and clients | 3.3 ms, 64 | 3.4 ms, 64 | 14 ms, 64 | 17 ms, 64 | 68 ms, 256 |
| Reports alone, a second on each replica | 8,700 and 8,900 | 8,500 and 8,800 | 1,400 and 1,600 | 430 and 960 | Not run |
| Pages on disk, in all | 1 GB a node | 2.2 GB | 12 to 15 GB a node | 21 GB | 209 GB |

Load and index build grow with the data. `check.sql` grows faster, because from 10 GB on it spills and
its pages no longer stay cached. At 100 GB its temporary files were not expected to fit on a disk, so
`--totals-only` checked the row counts and that money is conserved. New replicas joined an idle
cluster. With all twelve page servers killed at once, each followed the log again within 1.6 s of starting.

## The night at 100 GB

**40,000 transactions a second at p99 25 ms was not reached,** nor were the night's targets for
reports, lag and the dump. Twelve replicas ran 2,004 report sessions, and 64 workers dumped.

| | Six minutes, with faults | Two minutes, on 11 page servers |
|---|---|---|
| Build | Without fetching a pipeline's rows first | With it, and 60 dump workers |
| Writes a second | 4,900 at first, 4,300 without a page server, 600 after the failover | 6,650 |
| Their p99, and clients | 1.1 s at first and 7.9 s at the end, 256 | 87 ms, 128 |
| Reports a second | 1,540, none cancelled, p99 5 to 24 s | 1,670, none cancelled, p99 7 s |
| Replica lag, p99 on the worst | 211 ms | Not measured |
| Dump | 100.3 GB in 1,154 parts on 12 machines, every part verified against the manifest | Cut short |
| Acknowledged payments | All 942,074 there | All 634,941 there |

In the first run a page server was killed and wiped after two minutes. No statement failed, and its
shards were rebuilt 9 minutes later. The primary was killed after four. A four-core replica, busy with
its own reports, took writes 0.09 s later, but the writers committed nothing for 12 s, probably while
they connected and planned again. One replica in the first run, and three in the second, had just restarted
and answered almost nothing. Both runs came before the planner fetched its sample in parallel, and
before shards were spread over many partners.

What limits the rates:

- **Load:** relaying 75 MB/s of log through two-core page servers.
- **Writes:** a transaction misses 1.3 to 1.5 pages. Alone, the writers fetched 17,000 pages a second,
  and what held them there was not traced. In the night half the primary's CPU was idle, and most of
  the rest went to the kernel and the tunnel. 40,000 transactions would need about 55,000 pages, or
  600 MB/s, and eight of these cores exchange 450 MB/s at best.
- **Reports and the dump:** the page servers' CPU. They were 65 to 95% busy while they sent 580 MB/s
  in all. One report in twenty reads about 300 leaves that no cache holds.
