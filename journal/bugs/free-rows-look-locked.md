# Free rows looked locked beside a large locker

**Found by** an independent tester (a model).

**How it showed.** SKIP LOCKED passed over 35 of 500,000 free rows, and two batches that shared no row got 40P01. A
rollback to a savepoint kept such locks, and so did a key with no row.

**Cause.** Past its share of memory, a transaction's locks were only Bloom filters
([bulk-row-locks](../bulk-row-locks.md)), and a match counted as a lock.

**Fix.** `LockedKeys` keeps each key's 128-bit hash, in hash tables in a temporary file. The filters remain, only to
save reads. Each lock has a number, so a rollback forgets just the later ones. The seed of the hash is random, and the
chance that two keys agree is far below that of an undetected disk error. Sorted runs were rejected on paper, since each
new lock would have to ask every run. So was a tree in the buffer pool, which would have logged and replicated every
lock.

**Test.** The first three tests in `tests/txn/bulk_lock_test.cpp`.

**Cost.** About 50 bytes of temporary file and one write call for each lock past the share. Asking for such a row reads
one block under its leaf's latch, nearly always from the kernel's cache. A full disk gives such a locker 53100. The file
does not count towards `temp_file_limit`.
