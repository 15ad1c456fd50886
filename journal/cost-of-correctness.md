# What the fixes of 0.3.0 cost

Release 0.2.0 (70a6a4c) and 0285cd6 ran alternately, three times each, on one otherwise idle 32-core AMD EPYC. Every run is listed. The fixes
were timed together, and the few that came after 0285cd6 were not timed.

| Load | 0.2.0 | With the fixes |
|---|---|---|
| Writes alone, payments/s | 55,327, 55,959, 53,852 | 55,011, 54,337, 51,972 |
| Their p99, ms | 1.96, 1.89, 1.98 | 1.95, 1.97, 2.15 |
| The cached night, p99 of payments in its first 10 s, ms | 142, 139, 152 | 161, 152, 166 |
| The same in its next 10 s | 11.6, 11.0, 13.5 | 10.2, 11.1, 13.9 |
| Its replicas' lag, p99, ms | 177, 156, 31 | 200, 248, 169 |
| Its reports/s | 67,382, 71,103, 65,179 | 68,411, 67,028, 61,763 |
| Three nodes: reads on the primary, 1 client, per second | 8,812, 8,740, 8,267 | 4,708, 4,346, 5,172 |
| The same, 64 clients | 365,586, 356,403, 348,748 | 144,456, 140,525, 139,173 |
| Three nodes: transactions that read and write, 1 client | 1,333, 895, 972 | 869, 858, 734 |
| The same, 64 clients | 37,717, 37,114, 36,834 | 32,936, 32,788, 30,161 |
| One node: reads, 1 client | 7,945, 9,075, 8,035 | 8,831, 8,769, 8,360 |
| The same, 64 clients | 350,109, 368,818, 355,652 | 279,471, 355,311, 341,993 |
| One node: transactions that read and write, 1 client | 1,868, 1,800, 1,677 | 1,520, 1,627, 1,558 |
| The same, 64 clients | 49,848, 52,927, 53,042 | 37,897, 37,992, 35,915 |

- Writes alone: the second window of `bench/run_night.py --only writes --rate max --replicas 2 --seconds 12 --window 6`.
- The night: `bench/run_night.py --seconds 20 --window 10`. Both held 99% of the 40,000 payments/s offered and dumped 550 MB/s, with every answer right.
  Both missed the limit on the p99 of payments in every run, and that on lag in all but one.
- The rest: `pgbench -M prepared` with `-S` or `-N`, at scale 20 for 4 s, with `memory = "1GB"`.

Reads on a cluster's primary lose 46% to 60%, and transactions that read before they commit about 12%, because a voter now confirms that the
primary still is one before it answers. Without that, a deposed primary can give an old answer. One node alone loses 13% to 28% of its commits,
since each waits for the mirror of its log too. Without that, damage to its last write can drop a commit unnoticed. We kept both.

Not measured: data beyond memory (page maps and journals are now stored twice), hot rows under many clients, bulk locks, nearly full disks,
and failover times.
