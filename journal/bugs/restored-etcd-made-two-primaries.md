# Restoring etcd under a running cluster made two primaries

**Found by** an independent tester (a model).

**How it showed.** Two former voters restarted, read the old record, caught up from the real primary and so became trusted. It sent
them no beacons, so they elected one of themselves.

**Cause.** The nodes that knew that etcd had gone back told nobody.

**Fix.** They write an objection into etcd. No swap works and no node joins while it stands. In case none of them can reach etcd, a
primary also gives no log to a node that wrongly takes itself for a voter.

**Test.** The two `FormerVoters` cases of `lost_record_test.cpp`.

**Cost.** Once any node has objected, failovers wait for `baton recover`, as the manual already said.
