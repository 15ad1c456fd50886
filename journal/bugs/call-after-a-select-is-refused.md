# A CALL after a SELECT was refused

**Found by** an independent tester (a model).

**How it showed.** With the simple protocol it got 0A000, "cached plan must not change result type".

**Cause.** The unnamed portal is reused, and kept the last statement's columns. `CALL` compared its own with them.

**Fix.** Opening a portal clears them.

**Test.** `tests/sql/cases/routines/call_after_rows.case`.
