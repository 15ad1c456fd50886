# A folder that was set aside ran the cluster's subscription

**Found by** an independent tester (a model).

**How it showed.** Opened to read lost commits, it consumed 100 payments that the cluster then never got.

**Cause.** It kept the cluster's identifier.

**Fix.** It is marked, and gets an identifier of its own when a standalone node first opens it.

**Test.** `test_a_folder_that_was_set_aside_leaves_the_slot_alone` in `tests/cluster/test_subscriptions_after_faults.py`.
