# Cleanup fell behind for good on random keys

**Found by** an independent tester (a model).

**How it showed.** Sixteen clients replaced rows in a table larger than memory, on a disk of 1 ms. `cleanup_bytes` rose by nearly all that they deleted.

**Cause.** Cleanup is one thread that must read a leaf for each deleted row, and nothing slowed the writers for it.

**Fix.** `CleanupBrake`: while cleanup is behind, a commit that has deleted waits until cleanup has removed as much. See [one account](../one-account-of-snapshots.md).

**Test.** `RetentionTest.OnlyThoseWhoOutrunCleanupWaitForIt`.

**Cost.** Such a load runs at cleanup's pace. Others pay one addition for each delete and one test for each commit.
