# A deposed primary counted a row that was gone

**Found by** a model, by reading. The README listed it.

**How it showed.** With its lease's clock stopped, a primary that had been replaced answered `UPDATE 1` for a row that its successor had deleted.
The change could never commit, but the client may act on the count. An `INSERT` that should have clashed, a `Parse` of a dropped table and a login
with an old password went the same way.

**Cause.** Only rows, errors and counts of zero waited for a voter's confirmation. The rest relied on the lease.

**Fix.** Every reply waits, unless its request only began or ended a transaction or marked a savepoint. So does a login.

**Test.** `tests/cluster/test_stopped_clock.py`, `tests/pgwire/confirmation_test.cpp` and `models/confirmation.pml`.

**Cost.** A round trip for each change in an interactive transaction. [The figures](../confirming-every-reply.md).
