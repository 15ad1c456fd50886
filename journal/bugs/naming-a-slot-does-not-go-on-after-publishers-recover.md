# SET (slot_name) did not go on after the publisher's recovery

**Found by** an independent tester (a model).

**How it showed.** The subscription stayed stopped.

**Cause.** The lost position was cut to the publisher's end, which had jumped far ahead.

**Fix.** It is cut to the last position that was kept, found by bisection. Starting at the slot would apply unconfirmed
transactions twice.

**Test.** `test_a_subscriber_goes_on_after_its_publishers_recovery` in `tests/cluster/test_subscriptions_after_faults.py`.
