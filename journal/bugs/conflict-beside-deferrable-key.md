# ON CONFLICT DO NOTHING was refused too early beside a deferrable key

**Found by** an independent tester (a model).

**How it showed.** A row that clashed on the primary key got 55000, where PostgreSQL skips it.

**Cause.** The binder refused every deferrable arbiter. PostgreSQL refuses one only when a row has passed the keys
before it.

**Fix.** The writer refuses it at that same point. A row without an earlier clash still gets 55000, as in PostgreSQL,
now with a hint.

**Test.** `tests/sql/cases/write/conflict_beside_deferrable.case`.

**Cost.** None.
