# A restore failed when its backup was pruned

**Found by** the author (a model) of an earlier fix.

**How it showed.** A restore ended with "is missing" if a prune ran meanwhile, or a backup of an idle cluster replaced the one
that it read.

**Cause.** Nothing in the folder showed that a restore was running.

**Fix.** A restore takes a lock of its own, whose name has the oldest position that is kept. A prune removes nothing from there
on. A restore whose backup has been replaced starts again with the new one.

Taking the folder's lock was rejected: it would stop backups for hours, and page servers are restored at once. Holding the oldest
backup that is present was rejected too, since restores that overlap would then stop pruning for good. So a prune first marks what
it gives up, and later restores hold from that mark.

**Test.** `test_a_restore_outlasts_a_prune` and `test_a_killed_restore_holds_nothing`, in tests/e2e/test_prunes_and_alarms.py.

**Cost.** A restore that cannot write to the folder has no way to show itself, and still fails aloud. A prune by 0.4.0 ignores the
lock.
