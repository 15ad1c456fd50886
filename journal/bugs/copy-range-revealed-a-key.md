# COPY's key range gave away a key that was not granted

**Found by** an independent tester (a model).

**How it showed.** A role with SELECT on one other column worked out primary keys with `KEY_BELOW`, digit by
digit.

**Cause.** Only the copied columns were checked.

**Fix.** A range needs SELECT on the whole table, as `baton_split` does.

**Test.** `test_a_range_of_keys_needs_more_than_other_columns`, in tests/e2e/test_copy_round_trips.py.

**Cost.** None.
