# An older writer ran a replaced trigger

**Found by** an independent tester (a model).

**How it showed.** A REPEATABLE READ transaction wrote after a migration had replaced a trigger's or a check's function. The old
body ran, and a total missed the row for good.

**Cause.** Functions were compared only if the table itself had changed.

**Fix.** After any schema change, `lock_for_write` compares all the functions that the table, its partitions and its domains can
reach, once for each table, and gives 40001 if they differ. Running the newest body was rejected, since it may use tables that the
snapshot lacks.

**Test.** `tests/sql/cases/routines/older_snapshots.case`.

**Cost.** The 40001 also comes when the changed function would not have run, as for a trigger on another kind of change, or on a
table whose rows the statement only locks.
