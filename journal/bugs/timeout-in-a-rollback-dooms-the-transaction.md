# A timeout in a rollback doomed the transaction

**Found by** an independent tester (a model).

**How it showed.** `ROLLBACK TO` succeeded on a slow disk, but every later statement got 57014.

**Cause.** The undo obeyed interrupts while it waited for a page, and kept the error as its own failure.

**Fix.** Cancels and timeouts stay pending during any rollback to a savepoint. Ending the session still stops it.

**Test.** `tests/e2e/test_bounded_waits.py`.
