# One stopped clock outlasted the regions' lease

**Found by** an independent tester (a model), with real clusters.

**How it showed.** A synchronous replica was paused with its clock through a forced promotion. When it woke, the old primary acknowledged 24 commits.

**Cause.** Voters told the primary what was left of their leases, and it took the longest.

**Fix.** No time is passed on. A voter acknowledges and confirms only within its own lease, and the primary counts only within its own. An election needs two voters that have no doubt, which mends the rule of 15 s too.

**Test.** `ACommitOrAReplyNeedsTheLeasesOfTwoNodes` and `OneVoterWhoseClockStoodStillEndsNoOutage` in `tests/cluster/regions_test.cpp`, and `models/region_lease.pml`.

**Cost.** A primary that alone cannot reach the standby's etcd stops when its lease ends, and hands over about 2 s later. With a lease, a voter reads the clock for each acknowledgement.
