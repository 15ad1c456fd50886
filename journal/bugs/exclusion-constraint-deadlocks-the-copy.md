# A copy deadlocked with itself

**Found by** an independent tester (a model).

**How it showed.** It got 40P01 on every try.

**Cause.** Each range kept an exclusion constraint's locks until its end.

**Fix.** Such a table is copied in one transaction.

**Test.** `test_an_exclusion_constraint_does_not_deadlock_a_copy` in `tests/e2e/test_first_copies.py`.

**Cost.** It is copied on one core.
