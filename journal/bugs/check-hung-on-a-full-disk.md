# `baton check` hung on a full disk

**Found by** an independent tester (a model).

**How it showed**: While the node waited for room, `baton_check_pages` gave no answer, and neither a timeout nor `pg_terminate_backend` ended it.

**Cause**: It waited, where nothing can interrupt it, for the locks of the checkpoint and of the control file, whose holders were waiting for room.

**Fix**: While a write waits for room it leaves out the files that a start needs, says so in a finding, and checks the pages. It locks the control file only to mend it.

**Test**: `tests/pages/own_files_test.cpp`.

**Cost**: None. If the room runs out in the middle of the log's check, just as the log needs a new segment, that check still waits for room.
