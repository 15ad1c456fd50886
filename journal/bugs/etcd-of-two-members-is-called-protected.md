# An etcd of two members was called protected

**Found by** an independent tester (a model).

**How it showed.** Removing a dead member cleared the alarm, and the loss of the primary's machine then left no
failover.

**Cause.** Only members that were listed and silent were complained of.

**Fix.** The watch asks whether one more loss would end the quorum. It also complains if only one of several configured
endpoints answers. A single member or endpoint is still taken as a choice.

**Test.** `test_an_etcd_of_two_members_can_spare_neither` in `tests/cluster/test_etcd.py`.
