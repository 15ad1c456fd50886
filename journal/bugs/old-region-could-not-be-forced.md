# The old region could not be forced, and its IDs went back

**Found by** an independent tester (a model), with real clusters.

**How it showed.** West was forced, and lost with its etcd. In east `--force` failed and advised `reopen`, after which IDs went from 4.7e18 to 1,049,088.

**Cause.** `--force` did nothing while the record said that the region was in charge.

**Fix.** Unless the partner is seen to be its standby, or it is writing without a lease, such a region takes two turns and marks a loss. Status names both commands.

**Test.** `test_the_old_region_is_forced_past_all_that_the_other_gave` in `tests/cluster/test_forced_regions.py`.
