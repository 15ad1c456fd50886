# A statement wrote to a partition that its own function had truncated

**Found by** an independent tester (a model).

**How it showed.** `INSERT 0 3` committed, and two rows were in a dropped tree. A new index missed them in the same way.

**Cause.** A schema change was refused only for the tables that a running plan names, and a plan names only the table
that it writes through.

**Fix.** A table counts as being written if it or any table above it is. Every shape is saved through that one check.

**Test.** `tests/sql/cases/partitions/second_writer.case`.

**Cost.** The change gets 55006 even if no row has reached that partition yet, where PostgreSQL allows it.
