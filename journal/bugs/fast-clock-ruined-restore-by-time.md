# One commit under a fast clock ruined restores by time

**Found by** an independent tester (a model).

**How it showed.** After a node had run once with its clock 8 hours ahead, a restore by time ended at that
commit and reported success, even from a newer backup.

**Cause.** Each commit's time was raised to the greatest so far, so all later commits had the same future
time.

**Fix.** A commit has the clock's own time, read under the lock that orders commits. A restore first turns the
time into a position. It reads on to the archive's end, and where the clock went back over the time it ignores
passings that are as wide as half that step, since those are the jump itself. If that leaves none or several
it lists them and stops. Ending at the first later commit would have mended only restores from a newer backup.

**Test.** `test_a_time_is_found_though_the_clock_was_once_wrong`, in tests/e2e/test_backup.py.
`CommitTimesFollowAClockThatIsPutRight` replaces a test that asked for the old rule.

**Cost.** Commit times can now fall, as in PostgreSQL. A restore by time reads the archive once more, from two
backups before the time to its end. Not measured. Commits that 0.2.0 stamped with a future time keep it, and
need `--position`.
