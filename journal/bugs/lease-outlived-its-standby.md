# A standby's long lease covered its successor

**Found by** a tester, with real clusters.

**How it showed.** A standby with a lease of 300 s was forgotten, and one with 2 s took its place. That was forced and waited 2.4 s, while the old region wrote on.

**Cause.** A node kept the end of its lease, whoever had granted it.

**Fix.** It keeps the start, and adds the shorter of the lengths that the two records have now. A standby counts on the lease only once its partner's record has no longer one, which covers a standby that is made anew under its old name.
A change of partner also drops the lease and any promotion that was heard of, and beacons that name another partner tell nothing of either.

**Test.** `NoLeaseOutlastsTheWaitOfTheNextStandby` and the two after it, in `tests/cluster/regions_test.cpp`.
