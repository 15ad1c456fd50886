# Public schemas

The install scripts or migrations of 18 public projects were run through psql, unchanged. One loads if Baton refuses no statement that
PostgreSQL 18 accepts. Loading runs few of a schema's functions, so it does not show that the project works.

| With | These load |
|---|---|
| Functions and triggers | Cala, Midaz, NBXplorer, pg_partman, pgledger, Stripe Sync |
| What is below | Blnk, Formance, Graphile Worker, Hyperswitch, Kill Bill, Lago, OpenMeter, pg-boss, PGMQ, River, Tracer |
| Not yet | Pagila needs text search |

No option below was timed against another. They were chosen by what has to stay true on replicas and old snapshots.

| Need | Chosen | Not chosen |
|---|---|---|
| Notifications | A log record that the commit points to. A node reads them only while it has listeners, as far as its snapshots see | A message between nodes, which could overtake its commit or outlive a failover that lost it. A table, which needs trimming |
| GIN | An ordinary index whose keys are a 64-bit hash of a token and the row's key. A scan intersects the lists, and checks each row again. Versions, concurrent builds and `baton check` come for free | Compressed lists. They are smaller, but every writer of a common token would change one entry |
| Exclusion | A B-tree on the equal parts and then the range. Stored ranges cannot overlap, so only neighbours matter | GiST, which none of the constraints needed |
| Domains | A relation of one column with checks. Values keep the base type, and a tag says what to check | A type of its own, which every operator would have to see through |
| Row security | Policies are bound into the query, and ask for the role as it runs. So roles share plans | A plan for each role, and one more way for a cached plan to be wrong |

Server CPU, as PostgreSQL 18's over Baton's, at best of two runs on a busy machine: GIN searches 2.9, inserts under GIN 0.6, under a domain's
check 0.9 and under an exclusion constraint 12, a PL/pgSQL aggregate 1.3, and `pg_notify` 1.4.

Inserts under GIN, with rows of 3 to 14 tokens, were later 0.8 to 1.3 in one statement and 0.5 to 0.8 a row at a time. The profile is flat: each token is a logged write
of about 1.7 µs, where PostgreSQL appends a row's tokens to one pending list. Only such a list would close that, and every search would have to read it. It was not tried.

Policies were at first a filter over the rows that a statement had written. A row that `ON CONFLICT DO NOTHING` skipped never reached it, and a forbidden row
could learn from 23505 that a key exists. The writer now asks before any constraint, which also gave `MERGE` its policies.

## What generating them found

Fixed cases had passed, and 17 schemas had loaded. Generated triggers, calls and dumps then found these at once:

- The generator's tenant had no rights to the schema, so both servers had refused every statement before any policy ran.
- `SET a[1] = ...`, transition tables of a partitioned table, and a view over a user's function with no alias were refused.
- In a `MERGE`, PostgreSQL's `UPDATE OF` goes by all the actions' columns.
- `CASCADE` stopped at a policy, and `pg_dump`'s scripts failed on a partitioned table's replica identity and on a check that names a later table.
- A dump took a function for the type of the same name, and so put that type after a table that needed it.

Some generators were then narrowed until they passed. Widening them again, and trying more seeds, gave these:

| Difference | Cause | Done |
|---|---|---|
| `pg_dump`'s script failed on a check that names its own table | The table had no shape until its checks were bound | `CREATE TABLE` saves its name first if an expression has a string |
| A composite literal outside its domain was accepted if no row reached it | It is read as the query runs | It is also read as the query is bound |
| `'[1,5)' @> 3` was accepted | Each kind of range has operators of its own, so the bound chose one | 42725 |
| A new relation lacked the length of a `COALESCE` that constants decide | PostgreSQL takes the type from the plan | So does `CREATE TABLE AS`. For materialized views PostgreSQL 18 does not, and a dump would lose it, so the test now has 15 make them as 18 does |
| 42501 in place of 23502 | Two rows were bad, and the servers met them in different orders | The test has PostgreSQL skip rows, and Baton's error must be one that it then gives |
| Grants did not survive `pg_dump` | They did. It omits an owner's default rights, and needs grantors who can still grant | The test has grants again |

A partition key was in none of the lists of what a table uses, so its function could be dropped, or replaced by one that hid rows from pruning.

## Running them

Six pgledger payers, and a producer and two workers each of pg-boss 12 and Graphile Worker 0.18, ran against three nodes while the primary was
killed twice. All 6,064 acknowledged transfers were there once, with balances that fit, and each of 705 jobs was finished once.
Later runs had 14,760 transfers and 1,445 jobs, and just before the release 8,614 and 1,260, with the same result. pgledger's own tests, in Go, were not run.

pg-boss's own tests make and drop a schema each, and ran a 1 GB node out of memory. Every cached plan and function body kept its whole
catalog alive, and counted only its own bytes. Those caches now keep entries for six catalogs at most.

| Its own tests, with only their setup of databases changed | Pass | The rest |
|---|---|---|
| Graphile Worker | 120 of 122 | Load CommonJS files, and send no SQL |
| pg-boss, less three files that need other packages | 2,188 of 2,259, before `width_bucket` took arrays | Mostly watch vacuum and index bloat, or compare a check's text with PostgreSQL's |
| PGMQ's five SQL files | The same output as PostgreSQL 18 | |

Just before the release, sixteen were loaded again beside PostgreSQL, and pg-boss by its own code. In four, both servers refused some statements of the scripts as they were put together here:
16 of Formance's, and one or two each of pg_partman's, Graphile Worker's and Lago's. dbt 1.11 built its example twice, with a snapshot, a materialized view and three kinds of incremental model added.
All 33 steps and the docs passed, and changed rows arrived.
