# A failed commit stored the position without the changes

**Found by** an independent tester (a model).

**How it showed.** After a full disk, a subscription was `following` without 20,000 payments.

**Cause.** The applier answered the error by committing again, though the transaction had been rolled back.

**Fix.** A subscriber's commit that fails ends its transaction. The first test passed without the fix: a restart hid the second
try.

**Test.** `test_a_commit_that_failed_is_not_tried_again` in `tests/e2e/test_following.py`.
