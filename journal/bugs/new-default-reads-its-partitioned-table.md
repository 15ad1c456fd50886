# A new default could not read its partitioned table

**Found by** an independent tester (a model).

**How it showed.** `ADD COLUMN ... DEFAULT f()` got XX000 if the function read every column of the table.

**Cause.** Partitions get the column one at a time, and each calls the function.

**Fix.** A partition that lacks the column yet reads as NULL there, as a plain table does at that point.

**Test.** `tests/sql/cases/routines/shapes_beside_changes.case`.
