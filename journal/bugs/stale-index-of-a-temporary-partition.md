# A temporary partition's stale index was used

**Found by** an independent tester (a model).

**How it showed.** After another session replaced `f`, `WHERE f(n) = 5` gave a row whose `f(n)` is 6.

**Cause.** Only the relations that a statement names were asked whether what they use had changed.

**Fix.** Their partitions are asked too, and so are the tables that its foreign keys can reach.

**Test.** `tests/sql/cases/partitions/changes_reach_partitions.case`.
