# A stopped `recover` spoilt a later failover

**Found by** an independent tester (a model).

**How it showed.** `recover` ran on a working cluster, from a machine that could not reach the primary, and was
interrupted. When the primary died later, no successor opened.

**Cause.** It heard a replica after the voters, took it to be ahead, and told a voter to fetch its log. The order waited
until that voter lost its primary, and then cost it its trust.

**Fix.** A voter that hears a primary refuses the order, and drops one that it has. A donor with nothing beyond the
voter's log offers nothing, so no log is cut for it.

**Test.** `test_a_voter_that_follows_a_primary_takes_no_order_to_fetch` in `tests/cluster/test_recover_hears_all.py`.
