# Moves and rollbacks were taken for commits

**Found by** an independent tester (a model).

**How it showed.** A lone session got 40001 for an update, an index build or a rewrite while wide values were moved, or while a large rollback went on. With a short `lock_timeout` it got 55P03.

**Cause.** A stamp that a view did not see was taken for a user's commit. A side entry was written by an ordinary insert, which judged what it met and waited as for a lock.

**Fix.** `put_for_rows()` writes side entries and judges nothing. For a build, the view's flag is only a hint: if it is set, the stamps of the rows' own tree are compared with the commits.

**Test.** `test_a_move_since_the_snapshot_is_no_change`, `test_a_rollback_in_the_background_is_no_change`, `UndoAheadTest.OnlyACommitUnderItsStampsIsMissed` and `SerializableTest.AnEntryOfAnOwnRowOutwaitsAChoreDespiteALockTimeout`.

**Cost.** Such a build reads the rows' leaves a second time.

**Wrong guess.** Leaving doomed stamps out of the flag would have been unsafe. A walk from one can skip over a commit that lies under it, and the index would then have lacked that row.
