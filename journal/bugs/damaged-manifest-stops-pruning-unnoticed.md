# A damaged manifest stopped pruning, with no alarm

**Found by** an independent tester (a model).

**How it showed.** Fifteen backups were kept in place of seven.

**Cause.** A manifest that could not be read was taken for that of a backup by hand.

**Fix.** It may indeed be one, so it stays. But the alarm is on, and the log names the file and `baton backup
prune`. Backups go on at their times.

**Test.** `test_a_manifest_that_holds_up_pruning_raises_the_alarm`, in tests/e2e/test_archive_outcome.py.
