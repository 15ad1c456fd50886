# A healthy primary was called down after many drops

**Found by** an independent tester (a model).

**How it showed.** With 6,000 truncations under an old snapshot and 1,500 open reports, a health check took 6 s of CPU.

**Cause.** The list of dropped trees was read into a map once for each holder.

**Fix.** `SnapshotCosts` reads it once, into running sums. Cleanup no longer copies the list, and the check of the limit rests fifty times as long as it worked, up to a second.

**Test.** `RetentionTest.AListingReadsTheDroppedTreesOnce`.
