# What the fixes of 0.3.0 cost

Release 0.2.0 (70a6a4c) and 86ed019 ran alternately, three times each, on one otherwise idle 32-core AMD EPYC. Every run is listed. The fixes
were timed together, and those that came after 86ed019 were not timed.

| Load | 0.2.0 | With the fixes |
|---|---|---|
| Writes alone, payments/s | 55,615, 53,803, 57,356 | 54,086, 53,134, 56,729 |
| Their p99, ms | 1.94, 2.06, 1.89 | 1.99, 2.07, 1.90 |
| Reads on a primary, 1 client, per second | 8,552, 8,753, 8,664 | 5,397, 5,322, 5,645 |
| Reads on a primary, 64 clients, per second | 383,946, 361,523, 367,324 | 143,777, 146,535, 150,187 |
| The cached night, cores of the primary | 3.3, 2.8, 3.1 | 3.1, 3.3, 3.3 |

- Writes: the second window of `bench/run_night.py --only writes --rate max --replicas 2 --seconds 12 --window 6`.
- Reads: `pgbench -S -M prepared` at scale 2 for 4 s, on the primary of three nodes. They lose 37% to 60%, because a voter now confirms that the
  primary still is one before it answers. We kept that: without it a deposed primary can give an old answer.
- The night: `bench/run_night.py --seconds 20 --window 10`. Both held 99% of the 40,000 payments/s offered and dumped 550 MB/s, with every answer right.
  Both missed the limits on the p99 of payments and of lag in every run. By how much was not recorded.

Not measured: data beyond memory (page maps and journals are now stored twice), hot rows under many clients, bulk locks, and failover times.
