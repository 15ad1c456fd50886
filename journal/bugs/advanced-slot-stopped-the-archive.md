# Advancing the archive's slot stopped archiving for good

**Found by** `test_the_alarm_tells_the_truth`, with seed 4.

**How it showed.** After `pg_replication_slot_advance` during an outage of the store, the node asked whether the folder was
mounted, and neither archived nor took backups. The alarm was on.

**Cause.** The slot says how far the folder must reach, so the folder looked like an old copy of itself.

**Fix.** No consumer's confirmation moves that slot. An error was rejected, since it would break a statement that advances every
slot. Taking the state for a gap was rejected, since it cannot be told from an old copy under a mount point.

**Test.** `test_advancing_every_slot_leaves_the_archive_whole`, in tests/e2e/test_prunes_and_alarms.py.
