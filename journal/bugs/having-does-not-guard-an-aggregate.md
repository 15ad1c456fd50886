# HAVING did not guard an aggregate

**Found by** an independent tester (a model).

**How it showed.** `sum(1 / v)` got 22012 for a group that `HAVING k * 2 > 0` leaves out.

**Cause.** [An earlier fix](join-condition-splits-a-windows-partition.md) kept above a grouping all that might tell equal keys apart.

**Fix.** A condition on the keys alone comes first, as in PostgreSQL. One from a join must still treat equal keys alike.

**Test.** `tests/sql/cases/query/conditions_that_move.case`.
