# An absent backup mount shut the cluster under systemd

**Found by** an independent tester (a model), on the package under a real systemd.

**Showed** in two ways. With the archive's folder in `ReadWritePaths=`, as the manual said, no archiving node started while the mount was away, so two voters were down.
With the mount point there instead, a first archive began on the root disk.

**Cause.** systemd refuses a writable path that is missing, and binds one that exists on itself. The guard took that entry in the kernel's list for the mount.

**Fix.** The manual names the mount point. The guard asks whether the folder is on another device than the mount point's parent, or the mount point is the very folder that `/etc/fstab` binds there.

**Test.** `test_no_archive_begins_under_a_mount_that_is_away[systemd]`. No test runs systemd itself.
