# A lost connection in a copy disabled the subscription

**Found by** an independent tester (a model).

**How it showed.** With `disable_on_error`, it ended disabled by "invalid snapshot identifier".

**Cause.** The idle connection that held the snapshot was lost, and only the readers noticed.

**Fix.** That connection is used before a lasting error is reported, so its loss is reported instead.

**Test.** `test_losing_the_snapshots_connection_does_not_disable_it` in `tests/e2e/test_first_copies.py`.
