# Savepoints restarted a waiter's `lock_timeout`

**Found by** an independent tester (a model).

**How it showed.** A writer waited without limit behind a transaction that kept rolling back to savepoints.

**Cause.** Each rollback wakes all waiters, and each took a new deadline.

**Fix.** A wait for a row has one deadline. A wait for a key has one for each writer of it. A row that the holder gives up and
takes again may still start a new wait.

**Test.** `tests/e2e/test_bounded_waits.py`.
