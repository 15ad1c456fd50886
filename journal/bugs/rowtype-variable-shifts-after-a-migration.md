# A %ROWTYPE variable shifted after a migration

**Found by** an independent tester (a model).

**How it showed.** `SELECT * INTO a`, behind a DROP COLUMN, put the credit into `a.debit`.

**Cause.** A variable kept one shape for the whole call, while each statement took the newest.

**Fix.** It takes a row by the catalog of the statement that made the row. Following the newest catalog would have shifted a loop's rows the other
way. A result is carried back to the caller's catalog, or gets 40001 if a column has gone.

**Test.** `tests/sql/cases/values/rows_across_migrations.case`.
