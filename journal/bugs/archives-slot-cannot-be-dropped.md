# The archive's slot could not be dropped

**Found by** an independent tester (a model).

**How it showed.** With a full bucket, 30 of 30 drops got 55006, just when the slot was filling the nodes' disks. So did one for some seconds after the last archiver had stopped.

**Cause.** An archiver keeps its claim through its retries, and the next takes it at once. There is no session to end.

**Fix.** A session's drop of this slot overrides the claim. An archiver now names the slot that it moves by its ID, or a late move could let go of log that a new folder lacks.

**Test.** `test_the_slot_of_a_full_bucket_can_be_dropped` in `tests/e2e/test_stalled_backups.py`.

**Cost.** The slot of a healthy archive can be dropped too. That leaves a gap, with the alarm on until the backup that follows by itself.
