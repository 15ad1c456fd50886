# RETURNING tableoid skipped SELECT policies

**Found by** an independent tester (a model).

**How it showed.** Such an UPDATE changed a row that its role could not select.

**Cause.** `tableoid` and `xmax` did not count as reading the row.

**Fix.** They take the right to read all of it, as `ctid` does.

**Test.** `tests/sql/cases/roles/reading_system_columns.case`.
