# The comparison left out generated columns

**Found by** an independent tester (a model).

**How it showed.** `lower(email)` differed between the sides, and `is_equal` was true.

**Cause.** It used the copy's list of columns.

**Fix.** It reads every generated column that both sides have.

**Test.** `test_the_comparison_goes_by_the_publishers_values` in `tests/e2e/test_following.py`.

**Cost.** A Baton publisher's table with one is read in one piece.
