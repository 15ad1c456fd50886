# LOCK TABLE gave other modes than those asked for

**Found by** an independent tester (a model).

**How it showed.** Of 72 pairs of modes and reads, 3 got through where PostgreSQL blocks, and 9 the other way.

**Cause.** A table had only two modes, one for writers and one for DDL, and LOCK TABLE rounded to those.

**Fix.** The lock table works from a table of conflicts, with all eight modes. Schema changes hold EXCLUSIVE, so they
still never wait for readers. A statement looks at one counter, and only if somebody holds or wants ACCESS EXCLUSIVE
does it wait for its tables. It keeps no lock afterwards. `SELECT ... FOR UPDATE` still counts as a writer, as the
manual says.

**Test.** `TableModesConflictAsInPostgresql` in `tests/txn/lock_test.cpp`, and
`tests/sql/cases/session/lock_table.case`.

**Cost.** One load for each statement. A plain `LOCK TABLE` now holds up readers on the primary, as in PostgreSQL.
