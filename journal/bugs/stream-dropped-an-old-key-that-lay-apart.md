# The stream left out an old key whose value lay apart

**Found by** an independent tester (a model).

**How it showed.** An update set the key to the empty string, and the subscriber could not find the row.

**Cause.** A cell that lies apart has no bytes in its row, and only the new cell's flag was tested.

**Fix.** The old row is sent if either cell is flagged.

**Test.** `test_a_changed_key_that_lies_apart_is_sent`, in `tests/e2e/test_proven_tables.py`.
