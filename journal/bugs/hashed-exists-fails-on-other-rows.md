# A hashed EXISTS failed on other rows

**Found by** an independent tester (a model).

**How it showed.** A cast got 22P02 for a row that a `CASE` kept away.

**Cause.** Hashing ran the subquery's conditions over all its rows.

**Fix.** It is hashed only if no row can make them fail. Otherwise [it is grouped](exists-with-a-cast-is-quadratic.md).

**Test.** `tests/sql/cases/query/conditions_that_stay.case`.
