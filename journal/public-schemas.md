# Public schemas

The install scripts or migrations of 18 public projects were run through psql, unchanged. One loads if Baton refuses no statement that
PostgreSQL 18 accepts. Loading runs few of a schema's functions, so it does not show that the project works.

| With | These load |
|---|---|
| Functions and triggers | Cala, Midaz, NBXplorer, pg_partman, pgledger, Stripe Sync |
| What is below | Blnk, Formance, Graphile Worker, Hyperswitch, Kill Bill, Lago, pg-boss, PGMQ, River, Tracer |
| Not yet | OpenMeter needs functions in `pg_temp`, and Pagila needs text search |

No option below was timed against another. They were chosen by what has to stay true on replicas and old snapshots.

| Need | Chosen | Not chosen |
|---|---|---|
| Notifications | A log record that the commit points to. A node reads them only while it has listeners, as far as its snapshots see | A message between nodes, which could overtake its commit or outlive a failover that lost it. A table, which needs trimming |
| GIN | An ordinary index whose keys are a 64-bit hash of a token and the row's key. A scan intersects the lists, and checks each row again. Versions, concurrent builds and `baton check` come for free | Compressed lists. They are smaller, but every writer of a common token would change one entry |
| Exclusion | A B-tree on the equal parts and then the range. Stored ranges cannot overlap, so only neighbours matter | GiST, which none of the constraints needed |
| Domains | A relation of one column with checks. Values keep the base type, and a tag says what to check | A type of its own, which every operator would have to see through |
| Row security | Policies are bound into the query, and ask for the role as it runs. So roles share plans | A plan for each role, and one more way for a cached plan to be wrong |
