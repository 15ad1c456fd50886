# A start could wait for ever for a file of pages

**Found by** an earlier review.

**How it showed**: While anything held the lock on a file of pages, a start neither opened nor ended, and took no signal but SIGKILL.

**Cause**: A write that a killed process has queued with io_uring keeps that lock until it lands. The start must not give its blocks
out again before then, and waited with no limit. Only a simulated disk tested that.

**Fix**: After 20 s the start ends, with 55006 and the file's name, and has written no page. Going on is never safe.

**Test**: `tests/e2e/test_late_writes.py`, on a real node. It holds the lock itself, since no test can make a disk keep a write.

**Cost**: A node whose disk takes longer than that has to be started again.
