# A failure that a function handled still consumed a slot

**Found by** an independent tester (a model).

**How it showed.** An INSERT from `pg_logical_slot_get_binary_changes` failed inside a block with a handler, and its 20 payments
never came again. A worker procedure that committed and was later cancelled got them all twice.

**Cause.** Only the client's outermost statement kept or discarded a slot's progress.

**Fix.** `SlotUser` is a `TransactionPart`, so it follows every savepoint, commit and rollback. That alone made a new loss: a
`COMMIT` inside `FOR r IN` the slot's changes consumed the rows that the loop had yet to reach. So a loop whose query has read a
slot holds the progress back until it ends. A loop that leaves early still consumes what it read ahead, where PostgreSQL consumes
everything. Giving that back was rejected, since a worker that always leaves early would never move its slot.

**Test.** `tests/sql/cases/routines/slots_in_bodies.case`.
