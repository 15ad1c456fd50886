# No row into a row variable failed

**Found by** an independent tester (a model).

**How it showed.** `SELECT INTO`, `FOR` and `FETCH` got 23502 on finding no row, if a field had a `NOT NULL` domain.

**Cause.** The new check of fields that a short row leaves out also ran when there was no row.

**Fix.** It runs only for a row.

**Test.** `tests/sql/cases/values/no_row_into_domains.case`.
