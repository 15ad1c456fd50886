# A dropped public schema returned after a restore

**Found by** an independent tester (a model).

**How it showed.** The target kept its own `public`.

**Cause.** A dump said nothing of a schema that was not there.

**Fix.** It drops the target's, unless that holds something.

**Test.** `tests/e2e/test_restore_order.py`.
