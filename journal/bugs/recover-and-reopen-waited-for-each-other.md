# `baton recover` and `baton reopen` each waited for the other

**Found by** an independent tester (a model), with real clusters.

**How it showed.** With the standby gone and two disks lost, each command failed, in any order.

**Cause.** The word of `reopen` lasted 15 s, and the command waited 30 s for a primary.

**Fix.** The word lasts until the region has had a primary, the node has seen the standby again, the turn changes or the node restarts.

**Test.** `test_recover_opens_a_region_after_reopen_has_returned` in `tests/cluster/test_forced_regions.py`, and `AnOperatorsWordWaitsForAnElectionAndEndsWithIt` in `tests/cluster/regions_test.cpp`.
