# A subscriber stayed on a replica that was cut off

**Found by** an independent tester (a model).

**How it showed.** It was `following`, and got nothing.

**Cause.** A node without new log sent keepalives for ever.

**Fix.** A stream with nothing left to send ends after 30 s without a primary. The subscriber then fails to start one there, and
goes to its next host.

**Test.** `test_a_node_that_reaches_no_primary_does_not_keep_a_subscriber`,
`test_a_subscriber_passes_over_a_host_that_cannot_serve_it` in `tests/cluster/test_subscriptions_after_faults.py`.

**Cost.** Idle streams also end in a long outage of the whole cluster.
