# A composite with an enum could not be published

**Found by** an independent tester (a model).

**How it showed.** Step 4 of the move got 0A000.

**Cause.** The log had labels only for a column that is an enum or an array of one.

**Fix.** Each enum inside a composite value is followed by its label. A composite with an OID is still refused, and step 1 lists
it.

**Test.** `test_sequences_ids_and_composites_go_there_and_back` in `tests/e2e/test_moving_in.py`.

**Cost.** It needs cluster version 5.
