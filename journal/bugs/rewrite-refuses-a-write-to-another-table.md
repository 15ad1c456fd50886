# A rewrite refused a write to another table

**Found by** an independent tester (a model).

**How it showed.** A function in `ALTER TABLE ... USING` got 55006 for writing to a table that its transaction had indexed
earlier, or to any temporary one.

**Cause.** The guard went by the transaction's exclusive locks.

**Fix.** `Edit` lists the relations that the running change has locked, and the guard goes by that.

**Test.** `tests/sql/cases/routines/own_views.case`.
