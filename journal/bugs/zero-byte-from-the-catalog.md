# A copy of the catalog had a zero byte

**Found by** an independent tester (a model).

**How it showed.** `CREATE TABLE inventory AS SELECT tablename FROM pg_tables` stored an extra name that began with a
zero byte. No later dump could be restored.

**Cause.** The new table has such a name while it is filled, and the system tables listed it.

**Fix.** The one place that scans a system table gives it a catalog without such tables. Filtering in each of the thirty
loops over tables would miss the next one. A `regclass`, which `pg_locks` can still give, is printed without the byte.

**Test.** `tests/sql/cases/schema/copy_of_the_catalog.case`.
