# An insert waited for sessions that only locked the row

**Found by** an independent tester (a model).

**How it showed.** `INSERT ... ON CONFLICT DO NOTHING` got 40P01 where PostgreSQL skips the row.

**Cause.** To learn an open writer's outcome, an insert queued for a share lock on the row, and so behind everyone else
who wanted it.

**Fix.** It waits on a lock that is named after that writer's stamp, which nobody else can hold.

**Test.** `AnInsertWaitsForAWriterAndNotForThoseQueuedBehindIt` in `tests/txn/lock_queue_test.cpp`.

**Cost.** None. An insert over a finished tombstone no longer visits the lock table.
