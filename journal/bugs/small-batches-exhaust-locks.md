# Many small batches under a foreign key got 53200

**Found by** an independent tester (a model).

**How it showed.** With 128 MB, every batch of 300 payments from the 278th open one on was refused.

**Cause.** Each transaction's first filter took 64 kB whatever was left, and a row that already had an entry in the lock
table always took a counted entry.

**Fix.** A set starts at 8 kB and gets filters only from spare budget. A lock that is taken in bulk keeps no entry, even
on a row that has one. So row locks never fail for memory.

**Test.** `ManyBatchesOnTheSameRowsDoNotRunOutOfLocks` in `tests/txn/bulk_lock_test.cpp`.

**Cost.** A transaction with more than about 260 locks in bulk holds a file descriptor.
