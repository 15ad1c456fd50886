# SET DEFAULT took the partition's default

**Found by** an independent tester (a model).

**How it showed.** `ON DELETE SET DEFAULT` wrote NULL or 2 where the table's default was 1.

**Cause.** An action works on one partition, and read that one's column.

**Fix.** It reads the column of the table that declares the key, and computes its default as that table's owner.

**Test.** `tests/sql/cases/partitions/second_writer.case`.
