# A sorted loop that left early consumed changes that it never reached

**Found by** the model that fixed the same loop with no sort.

**How it showed.** `FOR r IN SELECT * FROM pg_logical_slot_get_binary_changes(...) ORDER BY lsn LOOP EXIT` consumed every commit.

**Cause.** A loop consumed as far as its query had read, and a sort reads everything first.

**Fix.** The loop looks at the steps between the slot and itself. If one may read ahead, an early exit finds the lowest `lsn` among
the rows that are left, and gives back every commit from there on. If that cannot be told, it gives back all.

Always giving back all was rejected: a consumer that takes a few rows at a time would never get on.

**Left.** A sort under a `LIMIT`, and a function that wraps the slot, consume all that they read, as in PostgreSQL.

**Test.** `test_a_query_that_reads_ahead_of_its_loop_keeps_the_rest` in `tests/e2e/test_loops_over_changes.py`.
