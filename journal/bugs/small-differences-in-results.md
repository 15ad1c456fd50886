# Small differences in results

**Found by** an independent tester (a model).

**How it showed.** Five cases differed from PostgreSQL. In the worst, a procedure in SQL committed half its work.

**Cause.** Each had its own.

**Fix.** Nothing below a procedure in SQL commits. A SQL function of `void` gives NULL. Generated columns are NULL for each `BEFORE` trigger. An
application's setting is empty after its transaction. In a select list a set gives each row as one value, so a NULL row stays NULL.

**Test.** In `tests/sql/cases/routines`: `outputs_and_asserts.case`, `signatures_and_cursors.case` and `sets_in_select_lists.case`.
