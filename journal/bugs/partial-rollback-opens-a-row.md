# A partial rollback let another writer past a row's lock

**Found by** an independent tester (a model).

**How it showed.** With two sessions and a savepoint, or an `ON CONFLICT DO NOTHING`, rolled-back money stayed, a
committed row vanished, and indexes disagreed with their table for good.

**Cause.** A waiter entered the stamp's writer in the lock table and then asked for the lock. A partial rollback drops
all of its writer's entries without their latches. Between the two steps, that made the lock look free, and the open
stamp was taken for a committed one.

**Fix.** A grant no longer proves anything. `RowAccess::acquire` takes a row only in a pass that saw no conflicting open
stamp or bulk lock under the latch, and otherwise looks again. That closes the same window for explicit locks, for a
rollback that passes to the background, and for an explicit lock that hid the stamp's entry. Making only
`release_entered_rows` safe would have left those three. `RowAccess::write` now has a CHECK for the rule.

**Test.** The three tests of a partial rollback or an explicit lock in `tests/txn/lock_queue_test.cpp`, and
`models/row_stamp.pml`.

**Cost.** One more look-up of the writer for each write over a version that is newer than the view. See [the round's
cost](../cost-of-correctness.md).
