# A page server ignored `archive_dir`

**Found by** an independent tester (a model).

**How it showed.** With the setting on page servers alone, the folder stayed empty and nothing said so.

**Cause.** The archiver started when a node began to take SQL, which a page server never does.

**Fix.** A page server archives and keeps backups like any replica. It has the log and the slots, and borrows
the one page that identifies the cluster. Refusing the setting was set aside: it would have stopped the
upgrade of a cluster whose nodes share their settings.

**Test.** `test_page_servers_archive_and_take_backups`, in tests/e2e/test_archive_outcome.py.

**Cost.** A page server that has the setting must now reach the folder, or it raises the alarm.
