# The retention limit waited for cleanup

**Found by** an independent tester (a model).

**How it showed.** With a backlog, a snapshot kept 22 MB under a `retention` of 4 MB, with no warning. Once, on a busy host, a forgotten snapshot also filled smaller voters.

**Cause.** The limit was applied at the end of a step of cleanup that had nothing left to do. A step that waits for room on the voters' disks throws, so it never got there just when it mattered. That is our reading of the second case, which we did not reproduce.

**Fix.** `FloorKeeper` applies the limit on a thread of its own, from the first page that a snapshot needs. A peer's reserve counts a quarter larger, for the age of its report.

**Test.** `RetentionTest.TheLimitHoldsWhileCleanupIsBehindAndItsBacklogIsFree`, and the end of `DropsTakeNoRoomAndSoEndNoSnapshot`.

**Cost.** One more thread on the primary, which wakes ten times a second.
