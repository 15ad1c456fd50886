# An older dump dropped policies and triggers

**Found by** an independent tester (a model).

**How it showed.** The command of 0.3.0 dumped a server of 0.4.0 without a word. After the restore every tenant read all rows.

**Cause.** Neither side compared releases.

**Fix.** A dump refuses a server of a later release. The commands that exist cannot be changed, and do not say their release. But each asks for
`baton_snapshot_position()` after it has read the definitions, and only those from 0.4.0 on have read `pg_policy` by then. So that function refuses
any other session, if the database has a function, a rule or row security. Renaming the function would also have stopped the dumps of 0.4.0 during
an upgrade. A later release with a new kind of object must refuse those in the same way.

**Test.** `tests/e2e/test_dump_endings.py`.
