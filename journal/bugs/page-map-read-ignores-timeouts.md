# A wait for the map of free pages ignored cancels

**Found by** an independent tester (a model).

**How it showed.** On a hung disk, an insert that split a leaf outlived its timeout and a cancel, and readers of that leaf waited too.

**Cause.** The map was read while the leaf and its parent were latched, and such a read cannot be interrupted.

**Fix.** A split, a merge or a new tree that lacks a map lets go of its latches, reads the map as any page is read, and starts again.
Reading a map ahead would not do, since only the search shows which map has a free page.

That made the tester's script pass, and the new test only now and then: the rollback after the cancel needed a cold page too, to mark the
abort, and the error waited for it. After 57014, a rollback that still waits for a page a second later is left to the background. A writer
also read its lane's evicted page of old versions under a latch, and now starts a new one.

**Cost.** The rows of such a rollback stay locked until the disk answers. A rollback to a savepoint still waits.

**Test.** `tests/e2e/test_page_waits.py`.
