# No migration worked under a SERIALIZABLE default

**Found by** an independent tester (a model).

**How it showed.** An index build or a rewrite of a table in use got 40001 in every try. So did `REFRESH` after `LOCK TABLE`. A parallel `pg_restore` left tables empty.

**Cause.** A snapshot never moved once its transaction had written to the catalog. And a call of any function conflicted with any change to any table, a `TRUNCATE` included.

**Fix.** Only another's schema change keeps the snapshot where it is, and it moves when a schema change opens its view, under the table's lock. A function conflicts only with what a declaration can take from a table: its name and columns.

**Test.** `test_a_migration_changes_a_table_that_is_in_use`, and `test_each_kind_of_read_is_validated`.
