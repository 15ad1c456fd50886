# A loop in a procedure ran its whole query first

**Found by** an independent tester (a model).

**How it showed.** A loop over `SELECT pay(id)` that left after three rounds paid 1,000 bills.

**Cause.** A query cannot outlive a commit, so its rows were stored beforehand if the body had a `CALL`, or the letters
"commit" or "rollback".

**Fix.** That guess is gone. Each loop in progress is listed in the session, and a COMMIT or ROLLBACK stores what is
left of them. Where a transaction can end, a loop reads one row at a time. Elsewhere it reads 10 and then 50, as
PostgreSQL does.

**Test.** `tests/sql/cases/routines/rows_as_fetched.case`.
