# A manifest that came after its backup's prune made `verify` fail

**Found by** the author (a model) of an earlier fix.

**How it showed.** `verify` reported missing parts in a bucket that had lost nothing.

**Cause.** A store can apply a write that was given up at any later time. Its condition, that the file does not exist, holds again
after the prune.

**Fix.** A prune leaves the mark `pruned/<end>`, and `verify` passes over damage before it. Hiding all backups before the mark was
rejected: a copy of the folder that never deletes has sound ones there.

**Test.** `test_a_late_manifest_of_a_pruned_backup_is_no_damage`, in tests/e2e/test_prunes_and_alarms.py.
