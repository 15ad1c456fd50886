# A percentile's fraction ignored the grouping set

**Found by** an independent tester (a model).

**How it showed.** Under `ROLLUP (level)`, `percentile_disc(coalesce(level, 0.99))` used the first row's level for the total.

**Cause.** Direct arguments were computed from the rows, and not from the group's keys.

**Fix.** Each set gets its own copy of the argument, with NULL for the keys that it lacks. A subquery in it that reads such a key gets 0A000. The first try refused any correlated one, and a second tester showed a view that this broke.

**Test.** `tests/sql/cases/query/grouping.case`.
