# EXECUTE dropped a procedure's outputs

**Found by** an independent tester (a model).

**How it showed.** `INTO` left its variable as it was, and `FOR` made no round.

**Cause.** The result of the call was thrown away.

**Fix.** It is given as a query's one row.

**Test.** `tests/sql/cases/routines/outputs_and_asserts.case`.
