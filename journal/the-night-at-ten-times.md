# The whole night at ten times the memory

## Question

Thirteen full copies of 10 GB neither fit one machine's disk nor can be read from it fast enough, so only separate machines can say:
which floor gives way first at 40,000 a second, with TLS, and on which machine? The smallest cluster that answers it is the night's
own, an 8-core primary and twelve 4-core replicas, and one more machine for the writers.

## Answer

The primary's p99, far ahead of the rest. Virtual AMD EPYC machines, joined by tunnels with a round trip of 2 ms, at `a02c59ac`. One run each,
too short for merging to have begun on the primary. Every answer was right.

| Offered | Committed | p99, ms | Reports a second; p99 | Lag, p99 | Dump, MB/s |
|---|---|---|---|---|---|
| Writes alone, unthrottled, 20 s | 48,600 | 25 | | 120 | |
| 40,000 for 60 s | 35,700 | 5,500 | 61,800; 479 | 1,307 | 530 |
| 30,000 for 70 s | 29,800 | 404; 29 in the best 5 s | 67,100; 289 | 72 | 542 |

- At 40,000, six pgbench threads took 5 s to connect and prepare, and that backlog never went. The last run had 32.
- The host took up to 1.15 of the primary's 8 cores. Saving a batch then took 5 ms, and otherwise 2.1.
- The primary used 4 cores and left 2 idle, yet its workers lacked a core for 2.6 s of each second. Pinned, in two windows of the last run,
  they lacked one for 1.6 and 1.8, but stolen time hid any effect on p99.
- Each replica read 50,000 to 80,000 pages a second for reports, which nothing held back for replay.

Not run: ten minutes, and a probe of what these machines' network allows at all.

## Second question

How much of that p99 is the machines' own? `bench/probe` exchanges the same messages and syncs as many bytes, with no database. Four machines
answer this: the primary, two voters and one for the writers. Baton then runs on the same four, with each voter's twelfth of the reports and dump.
