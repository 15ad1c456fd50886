# A wait for the map of free pages ignored cancels

**Found by** an independent tester (a model).

**How it showed.** On a hung disk, an insert that split a leaf outlived its timeout and a cancel, and readers of that leaf waited too.

**Cause.** The map was read while the leaf and its parent were latched, and such a read cannot be interrupted.

**Fix.** A split, a merge or a new tree that lacks a map lets go of its latches, reads the map as any page is read, and starts again.
Reading a map ahead would not do, since only the search shows which map has a free page.

**Test.** `tests/e2e/test_page_waits.py`.
