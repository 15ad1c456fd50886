# Dumping by key range

**Problem.** The night's data is two large tables. A dump that gives each table to one worker, as
`pg_dump -j` does, keeps two workers busy however many there are.

**Measured** against PostgreSQL 15, before Baton ran: 1.5 million accounts (356 MB of `COPY` text),
8 workers, three runs each, written and synced to disk. The 32-core machine was shared with builds.

| | Seconds |
|---|---|
| `pg_dump -Fd -Z0 -j8` | 1.76, 2.15, 2.21 |
| `baton dump -j8`, one part a table | 2.03, 2.19, 1.94 |
| `baton dump -j8`, ranges of 100,000 keys | 0.67, 0.64, 0.67 |

**Choosing the bounds.**

| Option | Result |
|---|---|
| Step through the key with `OFFSET 100000 LIMIT 1` | Even for any key whose first column varies, but serial: 0.29 s for the two tables, nearly half of the dump |
| Cut an integer key into equal widths | 0.9 ms, and the first choice. But ids 1 to 600,000 and one of 9e18 put 600,000 rows in one part of 512 |
| Conditions on the columns of keys from the tree | Leaves a table with no key in one part, and needs row comparisons that an index can serve |
| **Stored keys from the tree's inner pages, given back to `COPY` as they are** | Chosen. It works for any key or none |

The tree is cut eight times finer than wanted, since a level with 1.5 keys for each part would give some
parts twice the pages of others. PostgreSQL's tables are cut by blocks, for the same reasons.
