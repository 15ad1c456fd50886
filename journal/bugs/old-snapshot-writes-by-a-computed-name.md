# An old snapshot wrote by a replaced function behind EXECUTE

**Found by** an independent tester (a model).

**How it showed.** A trigger took a function's name from its argument, and stored the old function's fee after that had been replaced.

**Cause.** What a table's writes can call was found only by the words in bodies.

**Fix.** A body that computes a statement counts as calling every function of the snapshot, so the writer gets 40001 once any has changed. A function with a new name does not count.

**Test.** `tests/sql/cases/routines/shapes_beside_changes.case`.
