# The alarm stayed off while no archiver ran

**Found by** an independent tester (a model).

**How it showed.** Both nodes with `archive_dir` were down. A minute later nothing had been archived, and `baton_archive_broken` was 0 on every voter.

**Cause.** Only a node with `archive_dir` watched whether the archive moved.

**Fix.** The primary grants the slot's claim every second, so it raises the alarm once nobody has asked for 30 s. That covers archivers that are cut off, or have lost their setting.
The slot's position would not do, since it moves only a megabyte at a time.

**Test.** `test_an_archive_that_nobody_adds_to_raises_the_alarm` in `tests/e2e/test_stalled_backups.py`.

**Cost.** After `archive_dir` is removed everywhere, the alarm is on until the slot is dropped.
