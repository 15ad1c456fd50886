# An importer saw other columns than its exporter

**Found by** an independent tester (a model).

**How it showed.** A REPEATABLE READ transaction locked a row of a table that had gained a column since its
snapshot, and then exported. It saw the column, and its importers did not.

**Cause.** Locking a row takes on the table's newest shape, and an export was refused only after a write.

**Fix.** The export gets 40001 if the transaction has taken on any such shape. A retry has a newer snapshot,
and succeeds.

**Test.** `tests/sql/cases/session/export_after_schema_change.case`.

**Cost.** That refusal.
