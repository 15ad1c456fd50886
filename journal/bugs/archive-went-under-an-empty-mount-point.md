# Without its mount, a node archived to its own disk

**Found by** an independent tester (a model).

**How it showed.** A node whose backup mount was away made a new archive under the mount point and moved the
slot on. The real archive stopped or got a gap, with no alarm, and a restore succeeded without the later
commits.

**Cause.** The archiver took a folder with no head for a first start, whatever the slot said, and every write
made any missing folders.

**Fix.** Once the slot has been confirmed, the folder must reach the slot, or the node refuses to archive and
takes no claim. That also covers an old copy of the folder, and a slot that is lost. Only a new slot makes the
log's folder. Treating a backup in the folder as proof was set aside, since a nightly `take` would put one
under the bare mount point.

**Test.** `test_log_is_kept_while_the_archives_mount_is_away` and
`test_dropping_the_slot_starts_an_archive_in_a_new_folder`, in tests/e2e/test_backup.py.

**Cost.** Moving the archive to an empty folder now takes dropping the slot. A node that lacks its mount at
the very first start still cannot know, but the other archivers then raise the alarm.
