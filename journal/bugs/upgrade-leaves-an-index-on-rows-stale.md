# The upgrade missed stored comparisons of rows

**Found by** an independent tester (a model).

**How it showed.** A partial index on `p = ROW(0, 'EUR')` missed rows. A check that compared unlike records made dumps unrestorable.

**Cause.** The corrected comparison was not in the list of corrections, and unlike records were refused as soon as they were bound.

**Fix.** It is in the list. Unlike records fail only when a value is compared, so a restore can leave such a rule not valid.

**Test.** `tests/e2e/test_old_meanings.py`.
