# A restore merged a partition's own foreign key with its table's

**Found by** an independent tester (a model), as a lead.

**How it showed.** One of the two was lost, and a comment on it stopped the restore.

**Cause.** Keys were added in any order, and a table's adopts an equal one that it finds.

**Fix.** A partition's key follows those that the tables above it have to the same parent.

**Test.** `test_a_partition_keeps_a_key_that_its_table_has_too`, in tests/e2e/test_dumped_extras.py.
