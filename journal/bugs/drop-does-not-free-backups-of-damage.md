# Dropping a damaged table did not always let backups go on

**Found by** an independent tester (a model).

**How it showed.** If the damage covered a table's root and a leaf, every backup failed, with no table left to
drop.

**Cause.** A drop cannot find the pages under a damaged inner node, and a backup reads every stored page.

**Fix.** A primary that meets damage while it is backed up lists the pages of all trees, and discards the
damaged ones that are in none. It does nothing while any tree has a damaged inner node. Doing that at the drop
was set aside, since it would miss earlier drops, and pages that go bad after they were freed. The first attempt took the spare fixed roots, which are blank, for
damaged trees, and so never did anything.

**Test.** `test_a_drop_lets_backups_go_on`, in tests/e2e/test_stray_damage.py.

**Cost.** Cleanup waits meanwhile. The sound pages under that node stay allocated. A replica or page server
cannot do it, so if every copy is damaged the backup must be taken from a primary that stores its own pages.
