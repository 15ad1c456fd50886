# An ungrouped tableoid ended the node

**Found by** an independent tester (a model).

**How it showed.** `SELECT tableoid, count(*)` with no GROUP BY gave SIGSEGV.

**Cause.** It is computed from a hidden column, which grouping took for an outer reference, and which is NULL above an
aggregate.

**Fix.** That column is grouped as any other: 42803, or its group's value under a grouped primary key. A test for NULL
alone would have given a silent NULL.

**Test.** `tests/sql/cases/query/system_columns_above_scans.case`.
