# The metrics stayed 0 while a node could not archive

**Found by** an independent tester (a model).

**How it showed.** A restored node that kept the old `archive_dir` archived nothing, and only `baton status`
said so.

**Cause.** The backlog needs a slot, which such a node never makes, and no metric showed a failure.

**Fix.** `baton_archive_broken` is 1 whenever the node cannot archive, for any reason.

**Test.** `test_a_restored_node_that_keeps_the_old_folder_raises_the_alarm`, in tests/e2e/test_backup.py.

**Cost.** None.
