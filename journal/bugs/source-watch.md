# The watch on reused names missed one stop, and made a false one

**Found by** an independent tester (a model).

**How it showed.** A subscription from 0.4.0 did not notice that a quiet table was replaced. A column that was renamed and
renamed back stopped any subscription.

**Cause.** Both came with [that watch](column-replaced-in-two-steps.md). A table's source was first stored at its next change,
and a rename did not say which column it was of.

**Fix.** Missing sources are recorded as the subscription connects. A rename has the old name too, and the stored names follow it.
A new column counts from when it is added, since one that was replaced before its first write was missed as well.

**Test.** `test_a_column_that_gets_its_own_name_back_stops_nothing` and the two after it, in `tests/e2e/test_reused_names.py`.
