# gcd and lcm of numeric were refused

**Found by** an independent tester (a model).

**How it showed.** They got 0A000, though the manual lists them.

**Cause.** Only the integer forms existed.

**Fix.** Both give PostgreSQL's values and scales, and can be cancelled.

**Test.** `tests/sql/cases/types/numeric_divisors.case`.

**Cost.** None.
