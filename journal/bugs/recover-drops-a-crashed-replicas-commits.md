# `recover` dropped commits that a replica had, if that had crashed too

**Found by** an independent tester (a model).

**How it showed.** Two voters' disks were lost and a replica was killed with them. After `recover`, up to a second of
commits that the replica had shown were gone from every node.

**Cause.** After a crash, a node's saved position is what its control file says, and that is written once a second. The
rest of its log counted as unsaved.

**Fix.** The control file says whether all of the log was saved when it came. That is so on any node that does not vote,
and it is unsaid before the first byte that may be unsaved. Counting the whole log of any node that is no voter was
rejected: a deposed primary's tail would have looked like lost commits.

**Test.** `test_recover_takes_the_commits_of_a_replica_that_has_crashed_too` in `tests/cluster/test_going_back.py`.

**Cost.** One write of the control file when a node starts or stops voting.
