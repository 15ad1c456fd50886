# One unreadable block and a DROP TABLE ended a node at every start

**Found by** an independent tester (a model).

**How it showed**: `fatal: storage failed: could not read`, from the checkpointer, within a second of each
start.

**Cause**: Shrinking a file reads the pages that it moves, with no handler. The other background readers, the
merger and a folder's copy, had one.

**Fix**: Such a page stays where it is, and the others move. Whoever needs it repairs it as usual.

**Test**: `Shrink.APageThatCannotBeReadStaysWhereItIs`.

**Cost**: The file is not cut below that page until it has been repaired. Its free blocks are reused.
