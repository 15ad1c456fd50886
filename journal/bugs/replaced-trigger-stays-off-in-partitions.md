# A replaced trigger stayed off in partitions

**Found by** an independent tester (a model).

**How it showed.** After `DISABLE TRIGGER` and `CREATE OR REPLACE TRIGGER` it showed as on, and never fired.

**Cause.** A partition's copy keeps its own state when its model changes.

**Fix.** A replacement sets the state of every copy.

**Test.** `tests/sql/cases/partitions/changes_reach_partitions.case`.
