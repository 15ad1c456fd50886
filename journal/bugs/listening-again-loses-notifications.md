# Listening again in one transaction lost notifications

**Found by** an independent tester (a model).

**How it showed.** After `BEGIN; UNLISTEN *; LISTEN jobs; COMMIT`, a notification from during the transaction never came.

**Cause.** The commit erased the channel and entered it with a new position, and older notifications were dropped.

**Fix.** A channel that is left and entered in one commit keeps its position.

**Test.** `test_renewing_a_channel_in_one_transaction_leaves_no_gap` in `tests/e2e/test_notifications.py`.
