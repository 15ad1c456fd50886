# The upgrade orphaned rows under a NOT VALID key, and missed a corrected function

**Found by** an independent tester (a model).

**How it showed.** A generated key changed, and its child kept the old value, with no warning. A row that 0.2.0 had indexed by
`array_fill` with a NULL length could not be deleted or checked.

**Cause.** New values were tested only against validated foreign keys. The list of corrected functions was written by hand.

**Fix.** They are tested against every foreign key, and if one has an orphan, the stored values stay. The list is turned round:
only comparisons and integer sums and products are trusted. Any other function costs a scan, which rebuilds nothing if no result
has changed.

**Test.** `test_a_foreign_key_that_is_not_valid_gains_no_orphan` and `test_a_row_that_a_function_now_refuses_can_be_deleted`, in
`tests/formats/test_upgrade.py`.

**Cost.** The first start scans a table once for each index, check or generated column that calls such a function. Not measured.
