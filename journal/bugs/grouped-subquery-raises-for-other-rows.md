# A grouped subquery raised for other rows

**Found by** an independent tester (a model).

**How it showed.** A function raised P0001 for a row that a `CASE` kept away.

**Cause.** Only the errors of built-in functions sent the subquery back to single runs.

**Fix.** Those of users' functions count as errors about data too. The function still runs on such rows.

**Test.** `tests/sql/cases/query/conditions_that_stay.case`.
