# An EXISTS ran a whole volatile WITH

**Found by** an independent tester (a model).

**How it showed.** An `EXISTS` that needed one row of a data-changing `WITH` ran all of it, so the `WITH` won a row that the main
statement wins in PostgreSQL. A `WITH` with a volatile call made calls that nobody asked for.

**Cause.** The subquery became a join, which reads one side whole.

**Fix.** A subquery over such a `WITH` stays a subquery if it has no equality to hash.

**Wrong guess.** It was first left open, as following PostgreSQL's plan. That is true only with an equality: without one, its only
plan is a loop that stops at the first match.

**Test.** `tests/sql/cases/session/with_read_as_needed.case`.
