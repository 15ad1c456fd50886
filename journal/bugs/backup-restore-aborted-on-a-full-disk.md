# `backup restore` aborted on a full disk

**Found by** an independent tester (a model).

**How it showed.** It ended with SIGABRT and a fatal message when its disk filled during replay.

**Cause.** A failed write stops the process, which is right for a node, and the command opens a store in the
same way.

**Fix.** The command asks for such a stop to be a message and exit status 1. Its folder stays marked as
unfinished.

**Test.** `test_a_restore_that_fills_its_disk_fails_without_a_crash`, in tests/e2e/test_backup.py.

**Cost.** None.
