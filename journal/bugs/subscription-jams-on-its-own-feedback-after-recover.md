# A subscription jammed on its own confirmation

**Found by** an independent tester (a model).

**How it showed.** After a recovery that took nothing from it, every stream ended with 55000.

**Cause.** It confirmed a keepalive's position from the lost log.

**Fix.** It confirms only what the present stream has reached.

**Test.** `test_a_subscriber_goes_on_after_its_publishers_recovery` in `tests/cluster/test_subscriptions_after_faults.py`.
