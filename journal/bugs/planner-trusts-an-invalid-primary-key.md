# The planner trusted a primary key that was not valid

**Found by** an independent tester (a model).

**How it showed.** After `ALTER TABLE ONLY ... ADD PRIMARY KEY`, `SELECT DISTINCT id` gave 1 three times.

**Cause.** `are_distinct_already` took any primary key for unique. It is the only place that reasons from a partitioned
table's own key.

**Fix.** It leaves out a doubtful key, as grouping already did.

**Test.** `tests/sql/cases/partitions/changes_reach_partitions.case`.
