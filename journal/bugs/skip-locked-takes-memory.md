# SKIP LOCKED took memory for every row that it passed

**Found by** an independent tester (a model).

**How it showed.** Polls beside an open update of 2 million rows took a 128 MB node to 639 MB, and others got 53200.

**Cause.** The holder was entered in the lock table before the asker knew that it would not wait. Those entries stayed,
uncounted, until the holder ended.

**Fix.** Only a session that is about to queue enters a holder.

**Test.** `SkippingALockedRowLeavesNothingInTheLockTable` in `tests/txn/lock_queue_test.cpp`.

**Cost.** None.
