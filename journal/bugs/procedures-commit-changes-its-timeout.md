# A procedure's commit changed its timeout

**Found by** an independent tester (a model).

**How it showed.** A job that set `statement_timeout` for later statements was cancelled at its next `COMMIT`. One that set it to
zero escaped its limit.

**Cause.** A commit stops the timer, and the procedure started it again from the setting as it was by then.

**Fix.** It starts it again with the deadline that it had. So a timeout that a handler has caught does not come again either.

**Test.** `tests/sql/cases/routines/settings_in_bodies.case`.
