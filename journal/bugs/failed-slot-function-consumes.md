# A slot function that failed still consumed

**Found by** an independent tester (a model).

**How it showed.** `pg_logical_slot_get_binary_changes` got 57014 or 08006, the driver dropped its rows, and they never
came again. The opposite happened under a LIMIT that was reached: the same commit came at every poll.

**Cause.** The function moved the slot when it was asked for a row past its last, and then waited for that to be saved.
Any later error, in that wait or elsewhere in the statement, lost the rows.

**Fix.** The function only notes the whole commits that it has returned, and the session keeps the claim. The slot moves
once the statement has succeeded, or its implicit commit, and a failure to move it is no error. Moving it only at the
transaction's commit was rejected: a driver that never commits would then get the same rows for ever.

**Test.** The first three tests in `tests/e2e/test_slots.py`.

**Cost.** Rows can come twice if the primary is away as the statement ends.
