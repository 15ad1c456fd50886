# A page that could not be read for a while was given up if it missed much

**Found by** an independent tester (a model), whose first case [was fixed](passing-read-error-destroys-page.md) only in part.

**How it showed**: A busy page was damaged during a standalone node's recovery. When its bytes were right again, its rows
still got XX001. So did any page of old versions that replay had one change for. If the disk gave EIO instead, the node
stayed shut.

**Cause**: A page's queue holds 60 kB, and replay could not describe a change to a page of old versions. What could not be
queued made the node falsify the page's checksum, and so did a change that came just as another thread was trying the page.

**Fix**: Such a change is now queued like any other. A full queue moves to a checksummed file, and starts again with an item
that names it, so the journal decides which files count after a crash. They go at the checkpoint after the page is written.
A queue without a limit would have taken any amount of memory, and holding back checkpoints would keep all log for ever.

**Test**: `LostPage.ComesBackHoweverMuchItMissed` and `tests/e2e/test_passing_damage.py`.

**Cost**: Twice the changes that the page misses, on disk, until it reads well, is repaired or is freed. Each checkpoint
lists the `pages` folder once. Not measured.
