# A switchover to a distant voter was undone

**Found by** an independent tester (a model).

**How it showed.** A voter a few milliseconds from the other two was given the lead, and handed it back after 6 s. On a
loaded machine that also happened after a first election.

**Cause.** For its first second the voters reported a stale or unlucky round trip, beside which its own looked quick.
When theirs fell, it seemed to have become slow.

**Fix.** It must also take twice as long as in its own best second. Dropping the stale value would not have covered the
unlucky one.

**Test.** `StaysIfTheVotersHaveOnlyBecomeQuicker` in `tests/cluster/slow_primary_test.cpp`.
