# The retention limit ended young snapshots with the oldest

**Found by** an independent tester (a model).

**How it showed.** After two truncations, a snapshot that kept 16 MB of a limit of 64 MB was ended together with the one that had reached it.

**Cause.** The sum began with all versions, also those that only the oldest needed, and added drops from the newest. The floor went past the drop that tipped it.

**Fix.** The floor goes through pages and drops together, from the oldest, and stops when the rest fit. See [one account](../one-account-of-snapshots.md).

**Test.** `RetentionTest.DropsDoNotEndAYoungSnapshotWithTheOldest`.
