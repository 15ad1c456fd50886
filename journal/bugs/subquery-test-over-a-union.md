# A subquery tested only the first branch of a set operation

**Found by** an independent tester (a model).

**How it showed.** `NOT IN`, `ALL`, or `IN` under `OR`, over a `UNION`, `INTERSECT` or `EXCEPT`, dropped or kept the
wrong rows of every branch but the first. A `DELETE` that relied on it removed a row too many.

**Cause.** The condition is rewritten for each branch, and the copies share one plan of the subquery. That plan held the
test of the first copy, and the executor evaluated it for all of them.

**Fix.** The plan no longer holds the test of an `ANY`. Each use evaluates its own, and looks in the shared hash table
only if its test has the same keys. That covers the READ COMMITTED re-check too. Planning the subquery once for each
branch was rejected: it would repeat its locks and volatile calls.

**Test.** `tests/sql/cases/query/tests_over_branches.case`, and the differential workload `tests_over_branches`.

**Cost.** None expected. Not measured.
