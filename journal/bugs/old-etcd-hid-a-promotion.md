# An old etcd that still ran hid a promotion

**Found by** an independent tester (a model), with real clusters.

**How it showed.** The standby's etcd moved, and the old one was left running. The other region got its lease there for ever.

**Cause.** A node chose one list of addresses, and chose again only after a failed read.

**Fix.** While the record's list and the settings' differ, a thread reads each. A promotion counts from either, and a lease only from the one that has shown the later keys.

**Test.** `test_an_old_etcd_that_still_runs_hides_no_promotion` in `tests/cluster/test_moved_partner.py`, and `models/region_lease.pml`.
