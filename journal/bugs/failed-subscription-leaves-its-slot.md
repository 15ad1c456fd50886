# A `CREATE SUBSCRIPTION` that failed left its slot

**Found by** `tests/e2e/test_right_or_stopped.py`.

**How it showed.** On a full disk the statement was refused, and its repeat got 42710. The slot would have kept the publisher's
log for good.

**Cause.** The slot is made before the first write here, since the publisher may be this cluster. That write, an event trigger
or the commit can still fail.

**Fix.** The slot is dropped again, unless the outcome is unknown.

**Test.** `test_a_subscription_that_cannot_be_made_leaves_no_slot` in `tests/e2e/test_changing_subscriptions.py`.
