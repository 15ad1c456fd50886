# A GIN index hid the row to update

**Found by** an independent tester (a model).

**How it showed.** A keyless table got P0002 for a row that was there.

**Cause.** The index was searched as if it held whole values.

**Fix.** Inverted indexes are passed over.

**Test.** `test_a_row_is_not_looked_for_in_an_inverted_index` in `tests/e2e/test_following.py`.
