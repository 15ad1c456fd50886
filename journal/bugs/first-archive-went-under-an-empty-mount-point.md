# A new archive began under an empty mount point

**Found by** the author (a model) of an earlier fix.

**How it showed.** A node whose mount was away at its very first start archived to its own disk.

**Cause.** With nothing archived yet, the slot cannot tell an empty mount point from a new folder.

**Fix.** An empty folder gets no archive or backup if `/etc/fstab` has a mount point above it that is not mounted. Refusing the
data's own device was rejected, since that is a fair choice for a folder that is copied elsewhere. A mount that is made by hand or
by a unit alone leaves no trace while it is away, so give the service `RequiresMountsFor=`.

**Test.** `test_no_archive_begins_under_a_mount_that_is_away`, in tests/e2e/test_prunes_and_alarms.py.
