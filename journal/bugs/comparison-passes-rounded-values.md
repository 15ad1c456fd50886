# The comparison rounded as the subscriber had

**Found by** an independent tester (a model).

**How it showed.** Sums differed, and `is_equal` was true.

**Cause.** The publisher's text was read into the local type before it was hashed.

**Fix.** Each value must also print back as the same value of the publisher's type. Comparing texts alone would call a wider
column unequal.

**Test.** `test_the_comparison_goes_by_the_publishers_values` in `tests/e2e/test_following.py`.

**Cost.** Each value is printed once more.
