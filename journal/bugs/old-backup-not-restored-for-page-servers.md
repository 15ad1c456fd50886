# A backup of release 0.3.0 could not be restored for page servers

**Found by** an independent tester (a model).

**How it showed.** Both commands were refused, though the manual named no exception.

**Cause.** Such a backup is a whole data folder, and nothing made a share of one.

**Fix.** The folder is unpacked, and the other shards' pages are erased.

**Test.** `test_a_backup_restores_for_page_servers`, in tests/formats/test_formats.py.

**Cost.** Each command needs room for the whole of such a backup.
