# An upsert locked a row that it never met

**Found by** an independent tester (a model).

**How it showed.** After a change of a unique value was rolled back, the upsert that had waited for it held that row, and a
deadlock followed.

**Cause.** It waits in the queue of the row that the unfinished entry names, and kept that lock whatever the outcome.

**Fix.** It gives the lock back unless the row has the key.

**Test.** `tests/e2e/test_bounded_waits.py`.
