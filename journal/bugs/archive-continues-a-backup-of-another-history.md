# The archive continued a backup of another history

**Found by** an independent tester (a model).

**How it showed.** After a disk was put back to an image, a restore gave the lost history without the archived
commits, or aborted.

**Cause.** The archiver compared its log only with pieces. `take`, `verify` and `restore` compared only
positions.

**Fix.** `lineage` has the comparisons. Before it takes the work or makes a slot, an archiver checks the
newest manifest's proof against its log. `take` refuses an archive whose last piece differs from the backup's
own log, or whose newest backup has other epochs. `verify` and `restore` compare each backup's log with the
piece at its end, so they also find folders that were mixed earlier.

**Test.** `test_no_log_is_added_to_a_backup_of_another_history` and
`test_no_backup_is_added_to_the_log_of_another_history` and
`test_a_folder_that_has_both_never_gives_the_wrong_one`, in tests/e2e/test_backup_lineage.py.

**Cost.** A piece says nothing of the log before it. So in a folder that was mixed earlier, nothing shows if
the backup and the pieces have no position in common.
