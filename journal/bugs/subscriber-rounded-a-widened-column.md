# A subscriber rounded the values of a column that had been widened there

**Found by** an independent tester (a model).

**How it showed.** 1.234 was stored as 1.23, under `following`.

**Cause.** The type's modifier in the stream was thrown away, and reading text into a type rounds.

**Fix.** Where the type here can be narrower, each streamed value must read back alike, or the subscription stops before it. A copy into such a column
is compared afterwards.

**Test.** `test_no_value_is_rounded` and `test_a_copy_that_rounds_stops_it`, in `tests/e2e/test_proven_tables.py`.

**Cost.** Printing each value of such a column once more.
