# No way back after the old region lost its etcd

**Found by** a tester, with real clusters.

**How it showed.** East lost its etcd, and west was forced. In east `baton recover` failed, though it became a sound standby, and `baton promote` was then often refused for good.

**Cause.** `recover` waited for a primary. And a new record skips epochs at random, so the standby's could be above its partner's. `promote` took that for proof that
a voter had a log of its own, which could win the election. The new record also kept the first cluster version, since only an election raised it.

**Fix.** `recover` succeeds if the cluster stands down. With such an epoch, `promote` asks that all voters follow the partner, which shows that none has such a log.
A standby takes its partner's cluster version.

**Test.** `test_there_is_a_way_back_for_an_old_region_that_lost_its_etcd` in `tests/cluster/test_standby.py`.
