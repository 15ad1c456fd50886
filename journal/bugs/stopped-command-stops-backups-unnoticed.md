# A stopped command stopped the schedule, with no alarm

**Found by** an independent tester (a model).

**How it showed.** No backup was taken for thirty intervals, and nothing said so.

**Cause.** A lock that could not be had counted as a success.

**Fix.** The alarm rises once what is due has waited for a minute, or three intervals if that is less. It also
rises if the folder leaves the schedule without an answer for a minute.

**Test.** `test_a_lock_that_holds_up_a_due_backup_raises_the_alarm`, in tests/e2e/test_archive_outcome.py.

**Cost.** A long backup by hand raises it too, if one by the schedule falls due meanwhile.
