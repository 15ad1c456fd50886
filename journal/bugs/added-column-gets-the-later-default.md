# A partition's old rows got an added column's later default

**Found by** an independent tester (a model).

**How it showed.** `ADD COLUMN settled bool DEFAULT true, ALTER settled SET DEFAULT false` stored false.

**Cause.** Partitions copied the new column from their table as it was after the whole statement.

**Fix.** They copy it as it was when it had been added, and then take the later actions as their table did.

**Test.** `tests/sql/cases/partitions/changes_reach_partitions.case`.
