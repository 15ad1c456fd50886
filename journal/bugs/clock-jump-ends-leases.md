# A jump of the primary's clock cancelled reports on replicas

**Found by** an independent tester (a model).

**How it showed.** When the primary's steady clock jumped two minutes, as in a virtual machine that is moved,
reports on healthy replicas got 40001.

**Cause.** Replicas' leases end at a time on that clock, so all ran out at once, before the next standing was
read.

**Fix.** The primary looks at the leases each second. If over three seconds have passed since its last look,
it was paused or its clock jumped, and it postpones every lease by that gap.

**Test.** `test_a_jump_of_the_primary_s_clock_ends_no_lease` in `tests/cluster/test_replica_readers.py`.

**Cost.** After such a gap, old versions are kept for a dead replica for up to a minute longer.
