# A folder that was set aside moved the slot of a stopped subscription

**Found by** an independent tester (a model).

**How it showed.** After `SET (slot_name)`, the cluster had 7 of 27 payments.

**Cause.** The folder kept the cluster's identifier.

**Fix.** It [gets its own](given-up-folder-takes-the-subscription.md).

**Test.** `test_a_folder_that_was_set_aside_leaves_the_slot_alone` in `tests/cluster/test_subscriptions_after_faults.py`.
