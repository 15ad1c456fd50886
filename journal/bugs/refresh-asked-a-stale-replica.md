# A refresh took its tables from a replica that was behind

**Found by** an independent tester (a model).

**How it showed.** A published table left the subscription.

**Cause.** The first host answered, and its position was not looked at.

**Fix.** A replica that lacks what the subscription has seen is passed over.

**Test.** `test_a_refresh_passes_over_a_replica_that_is_behind` in `tests/e2e/test_subscribed_tables.py`.
