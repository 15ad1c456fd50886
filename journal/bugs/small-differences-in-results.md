# Small differences in results

**Found by** an independent tester (a model).

**How it showed.** Five cases differed from PostgreSQL. In the worst, a procedure in SQL committed half its work.

**Cause.** Each had its own.

**Fix.** Nothing below a procedure in SQL commits. A SQL function of `void` gives NULL. Generated columns are NULL for each `BEFORE` trigger. An
application's setting is empty after its transaction. A NULL row of a set is still open.

**Test.** `tests/sql/cases/routines/outputs_and_asserts.case` and `tests/sql/cases/routines/signatures_and_cursors.case`.
