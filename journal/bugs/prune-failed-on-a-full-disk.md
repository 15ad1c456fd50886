# A prune failed on a full disk

**Found by** the author (a model) of the prune's mark, before any release had it.

**How it showed.** Only from reading the code: `prune` would have removed nothing, just when it was needed most.

**Cause.** It first made the folder and file of its mark.

**Fix.** If the mark cannot be written first, it is written after the removals.

**Test.** `test_a_full_folder_is_pruned`, in tests/e2e/test_prunes_and_alarms.py.
