# Idle sessions kept old catalogs, past `memory`

**Found by** a review (a model) of the limit on definitions.

**How it showed.** With `memory = "64MB"` and 10,000 enum labels, 250 sessions each changed a comment and went idle. The
node reached 294 MB, where 141 is promised.

**Cause.** A session keeps the catalog of its last statement, through `catalog::Session`, `Environment`, `Identity` and the
plans of its prepared statements. Versions share their tables, but each has its own lookup maps, rights and enums.

**Fix.** Versions share their maps too, so an old one costs only what has changed since.

**Before that.** Refusing schema changes would hold up migrations behind idle connections, and cannot bind a replica. A
statement in each session frees its copy, unless a prepared statement's plan has it, and so does `idle_session_timeout`.

One attempt was written and compiled, but time ran out before it was tested, so it is not in the code. The first of a
worker's sessions to go idle after a schema change clears that worker's plan cache, and makes its other idle sessions let go.
That needs no lock, since sessions never change thread. `Identity` points to an empty catalog until its next refresh, and
`Prepared` keeps only its parameter types, columns, command and tables to lock. It would leave about one old catalog for
each worker, and those of held cursors.

The attempt showed that DDL which is rolled back does the same harm with no new schema version: 250 sessions that each
changed a comment, prepared a statement and rolled back also took the node past 300 MB.

**Test.** `tests/e2e/test_old_catalogs.py`.

**Cost.** None.
