# After a gap in the archive, nothing later can be restored until the next backup

**Found by** a review (a model) of the manual's limits. It is open.

**How it showed.** Once the backlog has passed `slot_retention`, or after `baton recover`, archiving goes on, but a restore to any later point
is refused until someone takes a backup. `baton_archive_broken`, its alert, `baton status` and the log all say so.

**Cause.** A restore needs every record since a backup, and some were never archived.

**Fix.** None. For points inside the gap none can exist: if the folder takes no writes, no commit waits for it, and disks are finite, then
some log must go. Points after the gap need a full copy of the data. A node could take one by itself, and that was set aside without a trial.
Gaps come from a folder that is full or slow, where a full copy is likely to cause the next gap, and so the next copy. It would also hold the lock that
the operator's own `take` and `prune` need, and count towards `--keep`.

**Test.** `tests/known_issues/test_archive_gap.py`, which is expected to fail.

**Cost.** If every node is lost before that backup, so are the commits since the gap began.

**Later.** In 0.4.0 the cluster [takes that backup by itself](../backups-to-object-storage.md#the-schedule), and the test is `tests/e2e/test_archive_gap.py`.
