# `take` wrote under an empty mount point

**Found by** an independent tester (a model).

**How it showed.** It reported success for a backup on the node's own disk, which the mount then hid.

**Cause.** Only the archiver knew how far the folder should reach.

**Fix.** A node's status says that, by its slot, and `take` applies the archiver's test before it makes the
folder. The backup's own `has_archive` was set aside: it comes only after the whole copy, and is also true
just before a new archive's first write.

**Test.** `test_no_backup_goes_under_an_empty_mount_point`, in tests/e2e/test_archive_outcome.py.

**Cost.** It holds only for the `archive_dir` of the settings that the command is given, and not while the
primary runs release 0.4.0.
