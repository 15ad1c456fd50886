# `baton check` hung on a full disk

**Found by** an independent tester (a model).

**How it showed**: While the node waited for room, `baton_check_pages` gave no answer, and neither a timeout nor `pg_terminate_backend` ended it.

**Cause**: It waited, where nothing can interrupt it, for the locks of the checkpoint and of the control file, whose holders were waiting for room.

**Fix**: While a write waits for room it leaves out the files that a start needs, says so in a finding, and checks the pages. It locks the control file only to mend it.

**Test**: `tests/pages/own_files_test.cpp`.

**Cost**: None.

**Later**: The check still waited if the room ran out in its middle, since the log's writer held the lock on the list of segments while a new one waited for room. So did every
other reader of the log's files. Now only those who add segments wait for it. Letting them go on too was set aside: the housekeeper could take the room that the writer is waiting for.
