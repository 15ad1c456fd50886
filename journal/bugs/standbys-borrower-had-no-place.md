# A standby's borrowing replica never got a place

**Found by** a tester, with real clusters.

**How it showed.** It connected again five times a second, and failed its health check. Once it had taken log straight from the other region, ahead of the voters, and `baton promote --force` refused.

**Cause.** Borrowing replicas have a tree of their own, whose roots follow the primary. But a standby has only one root, so they were always guests.

**Fix.** In a standby that tree begins below its other nodes, and a borrowing replica takes no log from the other region.

**Test.** `test_its_borrowing_replicas_keep_their_places` in `tests/cluster/test_standby_features.py`.
