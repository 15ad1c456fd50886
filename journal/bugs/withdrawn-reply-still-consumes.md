# A reply that was withdrawn had still moved its slot

**Found by** an independent tester (a model).

**How it showed.** In a transaction block, while both voters stalled, `pg_logical_slot_get_binary_changes` got 57014 and
no rows, and its commits were gone.

**Cause.** Two fixes met. One moves the slot when the statement ends. The other lets a timeout replace a query's replies
while they wait for a voter, which is later.

**Fix.** Once a slot has been made, moved or dropped, the session's replies are final.

**Test.** `test_a_reply_that_is_withdrawn_has_consumed_nothing` in `tests/e2e/test_slots.py`.

**Cost.** Such a reply waits for the voters whatever the timeout.
