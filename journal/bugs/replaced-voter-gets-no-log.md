# A voter that was replaced while away got no log while etcd was down

**Found by** an independent tester (a model).

**How it showed.** It answered with ever older rows, and logged only that its connection was closed.

**Cause.** The fix for replaced voters made the primary hang up on any node that wrongly takes itself for a voter, so
that it cannot become trusted. Only etcd could tell it otherwise.

**Fix.** Only a node that is not yet trusted is refused. One that is trusted already gains nothing by its log.

**Test.** `test_a_voter_that_was_replaced_while_away_gets_log_without_etcd` in `tests/cluster/test_going_back.py`.

**Cost.** None.
