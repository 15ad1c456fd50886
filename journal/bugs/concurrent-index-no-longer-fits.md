# A concurrent build published an index that no longer fitted its table

**Found by** an independent tester (a model).

**How it showed.** If an INCLUDE column was dropped during the build, or the table moved to a schema that had
the index's name, a dump could not be restored.

**Cause.** Publishing compared only the tree and the key's columns.

**Fix.** It compares the included columns and the schema too, and gives 40001.

**Test.** `tests/sql/cases/schema/after_a_wait.case`.

**Cost.** None.
