# A node that was put back to an image spoiled its archive

**Found by** an independent tester (a model).

**How it showed.** After a disk went back, nothing was archived and no alarm came. `prune` removed the newest
backup, `restore` gave the abandoned commits, and later the two histories were joined.

**Cause.** The archiver trusted any head at or past the slot, and backups are ordered by position. Epochs
cannot tell the histories apart, since a standalone node counts the same ones again.

**Fix.** Whoever takes the work reads its own log from the slot on and compares it with the pieces before it
adds any. A primary also refuses a head beyond its log. `prune` keeps the newest piece, so that there is one
to compare with. `take` refuses a backup that ends before what the folder held when it began.

**Test.** `test_a_node_that_was_put_back_adds_nothing_to_its_old_history`, in tests/e2e/test_backup.py.

**Cost.** A change of archiver lists the pieces and reads a megabyte or so again. Not measured.
