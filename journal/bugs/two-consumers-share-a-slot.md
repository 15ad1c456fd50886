# Two consumers shared a slot after a switchover or a cut

**Found by** an independent tester (a model).

**How it showed.** A spare took the slot from a live consumer just after a switchover. A replica that could not reach
the primary, but was fed by its relay, streamed beside a second consumer for good.

**Cause.** Claims were only in the primary's memory. And a consumer took every failure to renew for an absence of any
primary.

**Fix.** A slot's record says whether its user is on another node, and a new primary keeps such a slot for 5 s. A
consumer whose claim has run out goes on only while no new log comes, since new log shows that there is a primary.
Making every consumer wait 5 s after a failover would have needed no flag, but would have delayed those of the dead
primary for nothing.

A first version refused newcomers with 55006 for those 5 s. `test_a_slot_outlives_the_replacement_of_a_voter` failed on
that, since its earlier consumer was long dead. So a newcomer waits instead. The tester's script then still
showed one shared commit: it had been read in time, but was sent only after the renewals had failed.

**Test.** `test_a_new_primary_keeps_a_slot_for_its_consumer_on_a_replica` in `tests/e2e/test_slots.py`, and
`tests/stream/slot_claim_test.cpp`.

**Cost.** One more log record when a slot is claimed from a replica, and one when it is released. A replica that is cut
off from all log can still send a backlog beside a second consumer, since it cannot tell that from an outage, in which
streams must go on.
