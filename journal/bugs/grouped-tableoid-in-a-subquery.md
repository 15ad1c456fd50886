# A subquery could not read a grouped tableoid

**Found by** an independent tester (a model).

**How it showed.** `SELECT (SELECT relname FROM pg_class WHERE oid = e.tableoid) ... GROUP BY e.tableoid` got a grouping error (42803).

**Cause.** `tableoid` is computed from a hidden column. A subquery looked for that among the keys, and never for the computed value.

**Fix.** The value is built in the query that owns it, and `seen_from` then takes it whole, as it takes a plain column. `ctid` and whole rows go the same way.

**Test.** `tests/sql/cases/query/grouped_rows_in_subqueries.case`, whose answers PostgreSQL 15 wrote.
