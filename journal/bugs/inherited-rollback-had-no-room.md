# No room was kept for a rollback after a crash

**Found by** a developer (a model), while fixing [rollbacks on a full disk](rollback-on-a-full-disk.md).

**How it showed**: A node that restarted or took over with a large transaction unfinished took new writes into the room that its rollback needed.
Where a slot keeps the log, the rollback would then stop, with its rows locked, until the disk had room.

**Cause**: Only the session counted what its rollback would log. The count went with the process, and also when a session left its rollback to the background.

**Fix**: Replay counts it too, checkpoints store it, and the background promises it until each rollback ends. The range of version pages was at hand, but
would be far too much for a small transaction that stayed open for long. An inherited promise refuses writes without making the disk count as full:
a full primary hands over, and its successor would inherit the same promise and do the same.

**Test**: `tests/txn/rollback_room_test.cpp`. The stuck rollback itself was not shown on real processes, where it is a race.

**Cost**: A number for each open writer in the checkpoint. One from an earlier release counts as zero. Writes can get 53100 for as long as the rollback
lasts, since the whole promise stays until then. Speed was not measured.
