# EXISTS with a LIMIT called its select list

**Found by** an independent tester (a model).

**How it showed.** `EXISTS (SELECT nextval('s') LIMIT 1)` drew a value, which PostgreSQL does not. So did `ORDER BY`, `DISTINCT`, `GROUP BY` and `WITH`.

**Cause.** The select list was taken off the top of the bound query, so any operator above it kept it.

**Fix.** `bind_select` is told that it is in an EXISTS. It binds everything, for the errors, and returns only the rows that pass WHERE, unless the query has an
aggregate, a window, a set-returning call, grouping sets, HAVING, OFFSET, a lock or a LIMIT that is not constant.

**Test.** `tests/sql/cases/query/exists_skips_calls.case`, whose answers PostgreSQL 15 wrote.
