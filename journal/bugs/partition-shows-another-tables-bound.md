# A partition showed another table's bound

**Found by** an independent tester (a model).

**How it showed.** `pg_get_expr(relpartbound, inhparent)` gave the parent's bound, and a retention job dropped months
that it had to keep.

**Cause.** Every `relpartbound` was the same mark, and the function printed the bound of its second argument.
`pg_get_partition_constraintdef` dated from before there were partitions, and gave NULL.

**Fix.** The mark names its partition. The constraint is printed, since refusing it would have stopped psql's `\d+`. For
a key of several columns it is an equal test that compares rows.

**Test.** `tests/sql/cases/partitions/printed_bounds.case`.
