# Callers that proved nothing delayed a failover

**Found by** an independent tester (a model).

**How it showed.** With the peers' ports full of silent connections, a failover took 4 to 19 s.

**Cause.** A full port turned the newest caller away, and that could be a voter.

**Fix.** The caller that has gone longest without proving itself makes room. A peer needs a round trip or two.

**Test.** `ACrowdThatSaysNothingKeepsNoPeerOut` in `tests/replication/channel_test.cpp`.

**Cost.** None.
