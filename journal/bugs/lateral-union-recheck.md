# After a lock wait, LATERAL with UNION ALL kept the old row

**Found by** an independent tester (a model).

**How it showed.** `SELECT n FROM wallet w, LATERAL (SELECT bal + 5 AS n WHERE ... UNION ALL ...) x FOR UPDATE
OF w` waited, and gave `n` from the old balance. An update built on it lost the other session's.

**Cause.** The re-check treated every set operation as it does an aggregate, whose rows stay as they were.

**Fix.** The union carries which branch a row came from, and that branch is worked out again. If it no longer
gives the row, a row that the union gives now takes its place, as in PostgreSQL. Running the whole union
again, which is simpler and is what PostgreSQL does, gives every row the first branch's values.

**Test.** `tests/sql/cases/write/lateral_union.case`.

**Cost.** Only such queries carry more columns. Not measured.
