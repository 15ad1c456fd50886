# Backups in a second folder could be neither verified nor pruned

**Found by** an independent tester (a model).

**How it showed.** All three commands said that the cluster was archiving log, but the folder had none.

**Cause.** The manifest said that the cluster had an archive, and not whether it was in this folder.

**Fix.** It says so only if the folder has log, or is the node's `archive_dir`. `verify` goes by the newest
backup, so one more mends a folder of release 0.4.0.

**Test.** `test_backups_in_a_second_folder_need_no_log`, in tests/e2e/test_archive_outcome.py.
