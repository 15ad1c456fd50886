# A rollback that needed a damaged page never ended

**Found by** an independent tester (a model).

**How it showed**: A node was killed with a transaction open, and one page that it had changed was damaged. Its rows in sound
tables stayed locked, old versions of every table grew without bound, and `DROP TABLE` did not help. With page servers, a page
that none of them could read stopped cleanup too.

**Cause**: The rollback tried the same page for ever. It could not just end: every finished transaction counts as committed, so
its changes would show if the page came back. A page that was damaged on every server looked like one that was out of reach.

**Fix**: The rollback undoes all that it can, and stores the rest as debts: the rows, and copies of their versions. An abort
record with a flag then marks it *stranded*. It stays unfinished in every snapshot, but no longer holds the floor, and whoever would
wait for it gets XX001. A thread tries the debts again, and ends it once the page reads well or its table is gone. If the damaged page
held its versions, that thread searches every tree for its stamps, and cleanup keeps the page up to the retention limit.
A lender now says when its copy is damaged, and a page that is so on all within reach gets XX001, which cleanup passes over.
`baton status` failed too if a page of versions or of the list of dropped trees was damaged, and now counts without it.
A damaged page of the counters stopped every rollback, since each marks its outcome there. The abort record now says that it is unmarked instead.

Giving the page up for good would have been simpler, but would lose its other rows to a fault that may pass.

**Test**: `tests/e2e/test_stranded_rollbacks.py` and `tests/cluster/test_lost_pages.py`.

**Cost**: A flag in abort records, checkpoints and tokens, and an answer in the peer protocol. While a transaction is stranded,
scans check each row's writer against the snapshot. A page of versions that comes back only after the retention limit has been reached
no longer helps. After an abort that could not be marked, `pg_xact_status` gives NULL for earlier commits. Not measured.
