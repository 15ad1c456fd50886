# A COMMIT inside a loop over a DELETE committed all of it

**Found by** an independent tester (a model).

**How it showed.** A worker looped over `DELETE ... RETURNING` and committed after each job. When the third of five
failed, three were gone and not done.

**Cause.** The loop stored its statement's rows without asking whether that changed any.

**Fix.** Storing them for a COMMIT or ROLLBACK gets 55000 if the statement, or its `WITH`, changes rows.

**Test.** `tests/sql/cases/routines/rows_as_fetched.case`.
