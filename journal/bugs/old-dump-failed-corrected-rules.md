# A dump did not restore if a row failed a corrected function

**Found by** an independent tester (a model).

**How it showed.** 0.2.0 dumped 'Émile' under `CHECK (login !~ '[[:upper:]]')`, and the restore loaded no row of that table.

**Cause.** The upgrade of a folder allowed for corrected functions, and a restore did not.

**Fix.** A restore loads the rows first and adds the rules afterwards. A rule that the rows break is left not valid, with a
warning, as the upgrade leaves it. That needs no list of functions, and so covers the siblings: unique, partial and failing
indexes, keys and `NOT NULL` on generated columns, generated values that now fail, foreign keys, checks that depend on the time,
and a primary key with a large `pg_lsn`. A new dump of PostgreSQL still has to fit.

**Test.** `tests/e2e/test_dump_misfits.py`, on a dump that 0.2.0 wrote.

**Cost.** Each check takes a scan of its table after the load, and a table whose primary key is generated or has a `pg_lsn` is
copied once. Not measured.
