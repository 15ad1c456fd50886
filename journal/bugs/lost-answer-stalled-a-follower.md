# A short burst of resets stopped commits for 20 s

**Found by** an independent tester (a model).

**How it showed.** Both voters waited for an answer that a firewall had rejected, long after the network was whole.

**Cause.** A follower waited 30 s for the answer to its request, and had nothing to send that would have shown the reset.

**Fix.** It waits 2 s, as at every other step, for the primary's history too.

**Test.** `tests/replication/silence_test.cpp`.

**Cost.** None.
