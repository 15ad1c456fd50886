# A function of void always gave NULL

**Found by** an independent tester (a model).

**How it showed.** `count` of a SQL function that ends in `pg_sleep` was 0.

**Cause.** An earlier fix made every SQL function of `void` give NULL.

**Fix.** A `void` from its last statement is passed on.

**Test.** `tests/sql/cases/routines/void_results.case`.
