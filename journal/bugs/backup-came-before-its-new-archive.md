# A backup ended just before its new archive began

**Found by** an independent tester (a model).

**How it showed.** After the manual's steps for a new folder, `verify` sometimes failed until a prune. The node took another
backup by itself.

**Cause.** The archiver makes a new slot up to a few seconds after the old one is dropped, and `take` did not wait for it.

**Fix.** A backup into `archive_dir` waits for the archive's head.

**Test.** `test_a_backup_waits_for_a_new_archive_to_begin`, in tests/e2e/test_prunes_and_alarms.py.

**Cost.** If no node archives there yet, it waits 8 s in vain.
