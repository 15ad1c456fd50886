# An update and then a delete of a new parent left orphans

**Found by** an independent tester (a model).

**How it showed.** A transaction updated a row that was newer than its statement, and then deleted it without waiting
for an open child's key-share lock. Both committed.

**Cause.** One flag meant both "the row's insert is saved" and "this is only an update". An update of a newer row lacked
it, so its stamp was read as the strongest lock, which its writer had never waited for.

**Fix.** Such an update has a flag of its own, on the bit that means "moved" in a tombstone. A stamp now stands for the
strongest lock among its writer's changes to the row. Foreign-key checks also stop waiting for such an update.

**Test.** `AnUpdateOfARowNewerThanItsViewIsNoLockOnTheKey` in `tests/txn/lock_queue_test.cpp`.

**Cost.** None. Stamps keep their size, and older ones their meaning.
