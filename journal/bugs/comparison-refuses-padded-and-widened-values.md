# The comparison called padded and widened values unequal

**Found by** an independent tester (a model).

**How it showed.** `text` in a `char(5)`, and `int[]` in a `numeric(5,2)[]`, were unequal.

**Cause.** The [check for rounding](comparison-passes-rounded-values.md) knew neither padding nor numbers inside arrays.

**Fix.** It knows both. `json` that `jsonb` prints otherwise stays unequal, since order and repeated keys are lost.

**Test.** `test_the_comparison_goes_by_the_publishers_values` in `tests/e2e/test_following.py`.
