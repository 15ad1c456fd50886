# Incremental backups built on a missing file

**Found by** an independent tester (a model).

**How it showed.** Each was logged as taken, none could be restored, and the alarm was 0.

**Cause.** A backup took over its base's layers from the manifest, and only a prune read anything back.

**Fix.** A base comes only from `find_sound_base`, which reads all of it. Only listing its parts would have
been far cheaper, but would have built on a damaged one. The schedule also lists them once a minute, and
replaces a backup that lacks one.

**Test.** `test_no_backup_builds_on_a_bad_file`, in tests/e2e/test_archive_outcome.py.

**Cost.** An incremental backup first reads the last one from the folder. A schedule that prunes did that
anyway, and still does it once.
