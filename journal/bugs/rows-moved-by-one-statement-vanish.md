# A statement that deleted and inserted a partitioned table's rows lost 64

**Found by** an independent tester (a model).

**How it showed.** `WITH moved AS (DELETE ... RETURNING *) INSERT ... ON CONFLICT DO NOTHING` committed with 936 of
1,000 rows.

**Cause.** A DELETE held its index entries back until another writer told it not to. A partition's writer is made at its
first row, so it told the DELETE one batch too late, and took the entries of deleted rows for conflicts.

**Fix.** Writers no longer tell each other anything. The planner makes one `StatementWrites` for the whole statement,
over all partitions, and each writer is given it when it is made. A writer that is given none takes no shortcut.

**What that missed.** The generator in `tests/differential/test_writes_among_functions.py` then showed that two writers
still took turns by the batch, which their AFTER triggers and conflicts can tell. They now take turns by the row if they
share a table, a key or any trigger.

**Test.** `tests/sql/cases/partitions/second_writer.case`.
