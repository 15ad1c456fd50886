# `verify` beside a prune reported damage

**Found by** an independent tester (a model).

**How it showed.** It said that a part was missing from a sound bucket.

**Cause.** It listed the backups once, and took no lock.

**Fix.** At damage it looks whether that backup or log has been pruned or replaced since, and goes on if so.
Taking the lock was set aside: it would hold up backups for hours, and needs the right to write. For the same
reasons a restore takes none, and fails aloud if its backup is pruned.

**Test.** `test_verify_passes_over_what_is_pruned_meanwhile`, in tests/e2e/test_unreliable_store.py.
