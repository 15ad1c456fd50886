# Changes on PostgreSQL that its catalog was taken to rule out

**Found by** an independent tester (a model).

**How it showed.** Under `following`, rows were missing from a time as an unlogged table, as a partition, in a foreign partition, and in a partition
whose attach a failed `ALTER` had hidden. A second `TRUNCATE` under `origin = none` and a renamed label in a range were missed too.

**Cause.** A new file counted only if truncations were published. An unlogged table and a root's partition counted as published by name. Foreign
tables and ranges were not read. `cmin` was trusted though a failed update writes over it. A `TRUNCATE` whose rows could not be counted passed.

**Fix.** Each is read as it is, and what cannot be shown to be safe has the table compared, by [the design](../proven-tables.md).

**Test.** `test_rows_from_while_a_table_was_unlogged_stop_it` and the four after it, in `tests/e2e/test_proven_tables.py`.
