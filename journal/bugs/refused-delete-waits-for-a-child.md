# A delete that a foreign key refuses waited for the child's writer

**Found by** an independent tester (a model).

**How it showed.** With `ON DELETE RESTRICT ON UPDATE CASCADE`, the delete waited for an update of the child, and could deadlock with it.
PostgreSQL refuses it at once.

**Cause.** The lock on the child was chosen from both actions of the key.

**Fix.** It is chosen from the action that fires. A child that has meanwhile moved to a key with another action is locked again for that one.

**Test.** The last part of `tests/sql/cases/write/key_share.case`.
