# Partitions

**Problem.** A schema with a table partitioned by month could not be restored, and old rows could leave only by DELETE.

| Option | For | Against |
|---|---|---|
| One tree, with partitions as ranges of its key | No planner work | `DETACH` and `ATTACH` copy rows. A partition cannot have its own indexes or column order, and dumps of PostgreSQL have both |
| **A table for each** | Dropping one is a change to the catalog. Storage, replication and `baton check` see ordinary tables | Plans and writers must not grow with the partitions that they do not touch |

**Bounds are index keys.** A bound is stored in the encoding of an index on the partition key. Routing is then a binary search on bytes, and pruning
reuses the code that turns conditions into key ranges, for constants, parameters and joins alike.

**One lock.** A writer through the table locks that table alone, and DDL on a partition locks its ancestors too. A write then costs the same
with any number of partitions. The price is that DDL on one partition briefly stops writers of all.

**Made when read.** A run builds a partition's operators when it reaches it. In a parallel run that happens on a helper's fiber, which must take the
team's lock as any other construction does. Seeded histories against PostgreSQL (`tests/differential/test_partitions.py`) found that.

**Kept between runs.** Past 64 partitions a run's operators were all thrown away. With 400, a lookup by key took 1.6 times a plain table's CPU even
after keeping 64 of them, since most lookups still built one. Keeping as many as fit in a quarter of a worker's share made that 1.2, with `memory` at 4GB.

The node's CPU in microseconds with the night's scripts, as the median of 11 runs in turn on a busy machine, where one payment's figure ranged from 57 to 115:

| `transfers` | One table | 400 ranges of its key | 400 hashes |
|---|---|---|---|
| A payment | 81 | 86 | 101 |
| A lookup by key | 11.1 | 13.1 | 13.5 |
| An account's statement | 88 | 1,156 | 2,347 |

Accounts had fewer transfers than a statement shows, so it looked in every partition. Only an index across partitions would avoid that.

**Restores** add defaults and checks after partitions are attached, and so overwrote what a partition had of its own. A fixed schema had not shown that.
Random ones did in 11 of 16 seeds.

**PostgreSQL's hash.** `pg_dump` loads rows straight into their partitions, so any other hash would refuse them.

**Published under the table's name.** A partition's changes are logged in its root's column order if any publication goes by the root, so alike partitions share one
description and a consumer is not told of the table again at every row. A second copy of each change, for consumers that want partitions, would have doubled the log.
