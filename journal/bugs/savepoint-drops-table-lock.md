# A rollback to a savepoint let a schema change past an open writer

**Found by** an independent tester (a model).

**How it showed.** A transaction inserted a row, set a savepoint and locked the table in SHARE UPDATE
EXCLUSIVE mode. Its rollback to the savepoint let a waiting ALTER TABLE through, and its acknowledged row was
lost. No release had this.

**Cause.** A writer's table lock is entered in the lock table only when someone has to wait for it, and was
left out if a stronger hold covered it. That hold could be given up first.

**Fix.** A table's holder is always entered. A row's waiters need no such entry, since they look at the row
again when they wake.

**Test.** `tests/sql/cases/session/savepoint_keeps_table_lock.case`.

**Cost.** None.
