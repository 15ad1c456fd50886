# The move left a sequence behind

**Found by** an independent tester (a model).

**How it showed.** After `setval(..., false)`, the first new number was one that a row had.

**Cause.** `pg_sequences` shows no value for such a sequence.

**Fix.** The step reads each sequence itself, with `is_called`.

**Test.** `test_sequences_ids_and_composites_go_there_and_back` in `tests/e2e/test_moving_in.py`.
