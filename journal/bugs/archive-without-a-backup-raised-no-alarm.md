# An archive with no backup raised no alarm

**Found by** the author (a model) of an earlier fix.

**How it showed.** Nothing could be restored, for ten minutes after each start or for good with `backup_interval = "off"`, and
`baton_archive_broken` was 0.

**Cause.** Only a backup that was due counted.

**Fix.** The alarm is on while the folder has no backup.

**Test.** `test_an_archive_without_a_backup_raises_the_alarm`, in tests/e2e/test_prunes_and_alarms.py.

**Cost.** A new archive with the default schedule has its alarm on for ten minutes, unless a backup is taken by hand.
