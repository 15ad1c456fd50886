# A schema change could commit into a file that a slow log had yet to make

**Found by** a developer (a model), as the gap that [an earlier fix](schema-change-without-room-stops-logins.md) left.

**How it showed.** Only in a test that holds the log's writer. Had the disk filled just then, every login would have waited for that commit.

**Cause.** Beside a load, a slow writer may never be in the newest file. So after 2 s the change went by a measure of free room, rather than starve.

**Fix.** After those 2 s it holds other writers back instead, until the log has caught up. The measure is gone.

**Test.** `SchemaChangeRoomTest.WaitsForASlowLogToReachItsFileAndHoldsWritersBack`.

**Cost.** Those writers wait before their next change, and not only at their commit. They can be cancelled. Rollbacks and cleanup are not held, so on such a disk a long one can delay the change.
