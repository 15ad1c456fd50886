# A new index and a new partition together failed a writer

**Found by** its expected-failure test.

**How it showed.** Under REPEATABLE READ a write got 40001 if its table had got both since the snapshot, though either alone did no harm.

**Cause.** A writer took no newer shape from a table whose list of partitions had changed.

**Fix.** It takes the newer shape with its snapshot's list. That alone would admit wrong rows, because a default partition's new revision
was the only sign of its narrower bounds. So a write to such a one, or of a key that finds no partition, compares the lists themselves.

**Test.** `tests/e2e/test_changes_give_way.py`.
