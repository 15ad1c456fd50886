# A new archive did not join a backup that was being finished

**Found by** an independent tester (a model).

**How it showed.** Nothing after the backup could be restored until the next one, with no alarm.

**Cause.** The archiver looked for earlier backups once, as it began, and this one had no manifest yet. Nobody
ever checked that the newest backup reaches the archived log.

**Fix.** `find_dues` checks the outcome: the newest backup has its manifest and parts, and pieces lead from it
to the archive's end. Otherwise the alarm is on and a full backup is due, even with no schedule. It runs once
a minute, and once a second while the folder has no backup. Recording the archive's start in the head was set
aside, since it would not have found a lost piece, nor a folder that is cut off already.

**Test.** `test_a_backup_that_appears_after_the_archive_has_begun_must_join_it` and
`test_a_backup_that_does_not_reach_the_archives_end_is_replaced`, in tests/e2e/test_archive_outcome.py.

**Cost.** The node that archives spends up to a twentieth of its time listing the folder.
