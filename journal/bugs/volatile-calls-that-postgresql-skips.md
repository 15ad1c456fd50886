# Volatile calls were made that PostgreSQL skips

**Found by** an independent tester (a model).

**How it showed.** `3 < ANY (SELECT pay(id) ...)` paid 3,000 bills for 4. `EXISTS (SELECT pay(1))` and `pay(1) > 0 AND
false` paid one for none.

**Cause.** The rows of such an `ANY` were all stored before the first was tested. The planner kept the other two calls
on purpose.

**Fix.** A volatile subquery of an unhashed `ANY` or `ALL` runs only as far as it is read. The others are dropped.

**Test.** `tests/sql/cases/query/calls_that_are_not_needed.case`.

**Left.** An `EXISTS` with `ORDER BY`, `DISTINCT` or `LIMIT` still computes its select list.
