# Making or dropping a slot failed and took effect

**Found by** an independent tester (a model).

**How it showed.** On a replica, calls that got 08006 had made or dropped their slot. While the primary was silent, they
also ignored cancel requests and timeouts.

**Cause.** A lost reply, or a record that was not saved in a second, was reported like a request that was never sent.

**Fix.** `Slots` tells the two apart. A request with a lasting effect whose outcome is unknown closes the connection
with no error, as a commit does. Until the request is sent, the wait can be cancelled. A refusal also waits until the
state that it shows is saved.

**Test.** `test_a_drop_whose_outcome_is_unknown_is_not_called_a_failure` and
`test_a_slot_command_on_a_replica_obeys_its_timeout` in `tests/e2e/test_slots.py`.

**Cost.** A stall of both voters for over a second costs such a session its connection.
