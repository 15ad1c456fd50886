# A plain index took over a partition's exclusion constraint

**Found by** an independent tester (a model).

**How it showed.** Dropping the table's index then removed the constraint, and a room was booked twice.

**Cause.** Two indexes counted as the same if their columns were.

**Fix.** They must also agree in being exclusion constraints, and in their kinds of token. A link that 0.4.0 made stays
until the partition is detached.

**Test.** `tests/sql/cases/partitions/changes_reach_partitions.case`.
