# A drop passed a partition's deferred checks

**Found by** an independent tester (a model).

**How it showed.** `ALTER TABLE` could drop a foreign key or a column while a partition had checks waiting, where a
plain table gives 55006.

**Cause.** Only the named table was asked, and its checks are queued under its partitions.

**Fix.** A statement that drops anything asks the whole family.

**Test.** `tests/sql/cases/partitions/changes_reach_partitions.case`.
