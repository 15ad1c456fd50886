# A large date failed in a list of timestamps

**Found by** an independent tester (a model).

**How it showed.** It got 22008.

**Cause.** `IN` used the ordinary cast.

**Fix.** It uses the cast of comparisons.

**Test.** `tests/sql/cases/query/lists_and_samples.case`.
