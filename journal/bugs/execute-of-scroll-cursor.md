# Execute on a SCROLL cursor gave no rows

**Found by** an independent tester (a model).

**How it showed.** The reply was `SELECT 0`.

**Cause.** DECLARE moves such a cursor's rows into a store that only FETCH read.

**Fix.** Execute reads that store too, and moves the same position.

**Test.** `tests/pgwire/session_steps_test.cpp`, `ExecuteMovesAScrollCursor`.

**Cost.** None.
