# A large undo kept its locks

**Found by** an independent tester (a model).

**How it showed.** A payment waited through 3 to 11 s of undoing, if the job had altered the table, rolled back to a savepoint, or was the third large rollback.

**Cause.** Only a rollback that went to the background gave up its locks first.

**Fix.** Any large one does. That state already arises after a crash, when a schema change is undone with no locks held. A rollback to a savepoint gives up its row and advisory locks first, and keeps its table locks until it ends, since its transaction goes on. Another change to the same definition still waits, since only its writer undoes the catalog.

**Test.** The two `UndoAheadTest`s that end in `FreesItsLocksFirst`. They replace two expected failures that depended on timing.
