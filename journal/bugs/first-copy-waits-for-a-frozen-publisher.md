# A copy waited for a frozen publisher for ever

**Found by** an independent tester (a model).

**How it showed.** It stayed at `copying` long after the failover.

**Cause.** Its waits had no end, and a frozen process's kernel answers keepalives.

**Fix.** After 30 s of silence the server is called anew, and has 30 s to answer. A plain timeout would also end a slot that
rightly waits for a long writer.

**Test.** `test_a_copy_leaves_a_publisher_that_has_frozen` in `tests/e2e/test_first_copies.py`.
