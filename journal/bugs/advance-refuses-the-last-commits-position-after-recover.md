# A poller's last commit did not free its slot

**Found by** an independent tester (a model).

**How it showed.** After a recovery, `pg_replication_slot_advance` said that it had confirmed more.

**Cause.** The SQL functions did not record the last commit that they gave, so log that held nothing counted too.

**Fix.** They record it, and only a position before that is refused.

**Test.** `test_a_poller_goes_on_from_its_last_commit_and_no_earlier` in `tests/cluster/test_slots_after_recover.py`.
