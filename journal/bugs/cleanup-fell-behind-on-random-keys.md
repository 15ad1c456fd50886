# Cleanup fell behind for good on random keys

**Found by** an independent tester (a model).

**How it showed.** Sixteen clients replaced rows in a table larger than memory, on a disk of 1 ms. `cleanup_bytes` rose by nearly all that they deleted.

**Cause.** Cleanup is one thread that must read a leaf for each deleted row, and nothing slowed the writers for it. In a small pool the 128 leaves that it fetched together were also pushed out before their visits, and read again one by one.

**Fix.** `CleanupBrake`: while cleanup is behind, a commit that has deleted waits until cleanup has removed as much. A fetch takes a thirty-second of the pool at most, and no longer a quarter. With the brake alone the load ran at 1,100 rows a second, and with both at 2,300, against 2,800 with a growing backlog (one run each, on a loaded machine). See [one account](../one-account-of-snapshots.md).

**Test.** `RetentionTest.OnlyThoseWhoOutrunCleanupWaitForIt`.

**Cost.** Such a load runs at cleanup's pace. Others pay one addition for each delete and one test for each commit.
