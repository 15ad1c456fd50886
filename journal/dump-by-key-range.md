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

**Choosing the bounds.** Stepping through the key with `OFFSET 100000 LIMIT 1` gives even parts for any
key, but it is serial and grows with the table: 0.29 s for the two tables, nearly half of the dump
itself. Reading the lowest and highest key took 0.9 ms. So a key that is one integer is cut into
equal widths, with up to eight ranges a worker to absorb gaps, and every other key is stepped through.
A table whose integer keys are bunched at one end of their span still dumps mostly on one worker.

**Not tried.** Bounds from the tree's inner pages would be even and quick for every key, but need a
function in the engine. Parts are not compressed.
