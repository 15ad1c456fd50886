# Root's killed restore stopped the owner's prunes

**Found by** an independent tester (a model). No release had it.

**How it showed.** Every later prune said that a restore was running, and removed nothing.

**Cause.** The file by which a restore holds its backups was private to root, and one that cannot be opened counts as held.

**Fix.** A new lock file is given to the folder's owner.

**Test.** `tests/e2e/test_restore_by_root.py`.
