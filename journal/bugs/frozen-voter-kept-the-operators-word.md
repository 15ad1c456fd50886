# A frozen voter kept the operator's word for as long as it was frozen

**Found by** a model, in the cost of [an earlier fix](recover-failed-and-the-cluster-opened.md).

**How it showed.** In the simulation, a voter was told whose disk to trust, and froze. When it woke a minute later, the
cluster opened. It could as well have been hours, with the operator fetching a better disk.

**Cause.** The word's 30 s were counted on the clock that skips pauses, like the protocol's patience.

**Fix.** They are counted on the real one.

**Test.** `AnOperatorsWordDoesNotOutlastALongPause` in `tests/cluster/protocol_test.cpp`.
