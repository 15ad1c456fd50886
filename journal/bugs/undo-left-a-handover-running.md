# An undo succeeded, and the switch went on

**Found by** an independent tester (a model), with real clusters.

**How it showed.** `baton promote` in the old region exited 0, and a moment later both regions were standbys.

**Cause.** It went by the record, and the primary was still waiting for the standby's voters.

**Fix.** It has the primary call the handover off. If that has already asked etcd, it waits for the outcome and takes the turn back.

**Test.** `AHandoverThatIsCalledOffDoesNotEndLater` in `tests/cluster/regions_test.cpp`.
