# On a full disk, merging took the readers' last frames

**Found by** an independent tester (a model).

**How it showed.** Every read that needed a page waited for as long as the disk was full, on a node of 32 MB.

**Cause.** A merger looked for room only between batches, and `take_frame` gave the last frames to any caller.

**Fix.** A merger gives a page up where it would need one of the last frames, and makes none dirty once only those are left. Replay and cleanup already look before each record or leaf.

**Test.** `Room.AMergerLeavesTheLastFramesToReaders`.
