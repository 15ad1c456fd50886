# The stronger upgrade overwrote values that were rightly old

**Found by** an independent tester (a model), before any release had it.

**How it showed.** A function had been replaced, or a column widened, and the upgrade computed the old rows again. A column that waited at cluster version 5 was overwritten after going back to 0.5.0.

**Cause.** Any difference was taken for a correction's, and 0.5.0 reads the mark for waiting as "compute again".

**Fix.** What a function gave is never overwritten, and nothing is compared before version 6. See [the design](../leaving-version-4.md#when-a-value-differs).

**Test.** `test_what_a_former_function_gave_is_not_overwritten`, `test_no_text_of_a_body_lets_values_be_overwritten` and `test_what_no_correction_concerns_is_not_touched` in `tests/e2e/test_generated_through_a_function.py`,
and `test_going_back_finds_what_is_in_doubt_as_it_was` in `tests/cluster/test_version_4.py`.

**Cost.** A column whose function gives other values, even through a correction, waits for its operator once the version is 6.
