# The old region could not be forced, and its IDs went back

**Found by** an independent tester (a model), with real clusters.

**How it showed.** West was forced, and lost with its etcd. In east `--force` failed and advised `reopen`, after which IDs went from 4.7e18 to 1,049,088.

**Cause.** `--force` did nothing while the record said that the region was in charge.

**Fix.** Unless the partner's record shows that it has missed nothing, such a region takes two turns and marks a loss. Status names both commands.

**Test.** `test_the_old_region_is_forced_past_all_that_the_other_gave` in `tests/cluster/test_forced_regions.py`.

**Wrong guesses.** The first fix left a region alone that was writing without a lease, so that a second `--force` would do nothing. A tester showed that one which had run on through the cut looks the same. A second `--force` now skips again.
