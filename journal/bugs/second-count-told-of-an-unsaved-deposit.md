# A second row count told of an unsaved deposit

**Found by** a tester, with two unsaved commits on one row and a killed primary.

**How it showed.** A transaction changed a hot row twice. Its withdrawal got `UPDATE 1` at once, which only an unsaved deposit allowed. After a failover the deposit was gone.

**Cause.** A second change is [tried on what the first would have made of the saved row](../counts-under-constraints.md). Another commit had been saved between the two, so those values were of an older row.
The model missed it, since its shadow kept the same stale value as the protocol.

**Fix.** The noted values name the saved version that they came from. If that has moved, the count waits. The model's shadow now starts from the saved row at each statement.

**Test.** `tests/pgwire/early_count_test.cpp`, and a broken variant of `models/early_count.pml`.

**Cost.** A second change to one hot row waits more often. This was not timed.
