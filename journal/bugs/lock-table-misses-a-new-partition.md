# LOCK TABLE missed a new partition

**Found by** an independent tester (a model).

**How it showed.** Under REPEATABLE READ, a writer of a partition newer than the snapshot passed a SHARE lock.

**Cause.** The partitions to lock were listed from the snapshot.

**Fix.** The name is still resolved there, and its partitions come from the newest catalog.

**Test.** `tests/sql/cases/partitions/fixed_snapshots.case`.
