# The way back hid outbox rows

**Found by** an independent tester (a model).

**How it showed.** A poller was at Baton's IDs, and PostgreSQL went on far below.

**Cause.** The step did not move transaction IDs.

**Fix.** It uses IDs up on PostgreSQL until they have passed.

**Test.** `test_sequences_ids_and_composites_go_there_and_back` in `tests/e2e/test_moving_in.py`.

**Cost.** That takes time in proportion to the IDs.
