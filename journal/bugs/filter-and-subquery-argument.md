# FILTER did not guard an argument that is a subquery

**Found by** an independent tester (a model).

**How it showed.** `sum((SELECT ...)) FILTER (WHERE ...)` failed with 21000 or 22012 for a row that the filter leaves
out, also over a window.

**Cause.** The guard was left out for any expression with no arguments, and a scalar subquery has none.

**Fix.** It is left out only for a column, constant or parameter. So a volatile call with no arguments is guarded too.

**Test.** `tests/sql/cases/query/filtered_subqueries.case`.

**Cost.** None.
