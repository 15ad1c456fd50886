# A restore to a time lacked that moment's kept snapshots

**Found by** an independent tester (a model).

**How it showed.** A restore to two seconds before a mistaken drop exited 0 without the snapshot.

**Cause.** A time stands for the start of the next commit, and the records of keeping and dropping are no commits.

**Fix.** An empty commit comes before each.

**Test.** `test_a_restore_to_a_time_has_those_of_that_moment`.
