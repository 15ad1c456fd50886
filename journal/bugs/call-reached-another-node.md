# A node took another replica for the primary

**Found by** an independent tester (a model).

**How it showed.** On one machine the primary's name resolved to another node. The caller kept its unsaved log, was at once
trusted, showed a row that was never saved, and later won an election with it.

**Cause.** A call did not say whom it was for, and a relay assumes that the primary has already had its followers cut their logs.

**Fix.** Calls name their addressee, and no other node answers. A follower also needs the history that only a primary sends.

**Test.** `test_a_replica_takes_no_other_node_for_the_primary`.

**Cost.** None.
