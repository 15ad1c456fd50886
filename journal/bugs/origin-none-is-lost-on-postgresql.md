# PostgreSQL got its own changes back despite origin = none

**Found by** an independent tester (a model).

**How it showed.** Old balances overwrote new ones on both sides.

**Cause.** PostgreSQL passes the option only to a server that reports version 16 or later.

**Fix.** A replication connection reports 16. A subscriber then lists the tables with `pg_get_publication_tables(VARIADIC ...)`,
which now works. CI has only PostgreSQL 15, so the test checks those two things. PostgreSQL 18 was tried separately, with a copy
and a refresh.

**Test.** `test_a_newer_postgresql_would_pass_its_origin_option` in `tests/e2e/test_publication_names.py`.
