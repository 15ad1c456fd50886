# Damage in the backlog stopped the archive and the backups, with no alarm

**Found by** an independent tester (a model).

**How it showed.** After one bad sector in log that was not yet archived, nothing was archived or backed up
again. A restore succeeded with 105 rows of 3,779.

**Cause.** The damage made the node let go of that log, but the slot was not marked as lost. The archiver took
log that it could not hold for having nothing to do, and the alarm went by errors alone.

**Fix.** That is a gap like any other: a new slot, and a backup. In a cluster the node first leaves the work
to others for 30 s, since one of them may have the log. Whatever the reason, the alarm now rises once the
archive has stood still behind the log for 30 s. That also covers an archiver that cannot reach the primary.

**Test.** `test_damage_in_the_backlog_is_a_gap_like_any_other` and
`test_an_archive_that_stands_still_raises_the_alarm`, in tests/e2e/test_archive_outcome.py.
