# A set ended early after ROLLBACK TO

**Found by** an independent tester (a model). No release had it.

**How it showed.** A SQL function filled a table and then read it. A cursor over that gave no more rows after a rollback to a
savepoint from before its first fetch.

**Cause.** Its last query was left unread, and went on over rows that were gone.

**Fix.** Such a call starts again, as in PostgreSQL 15. PostgreSQL 18 gets an internal error. Running the query whole under a savepoint
was rejected, since that locks rows which nobody fetches.

The first fix restarted every body of several statements, as PostgreSQL 15 does. That made a worker's loop retry a failing job for ever,
which it does in neither 0.4.0 nor PostgreSQL 18. Now the body's own statements must have written a table that its last query reads.

**Test.** `tests/sql/cases/routines/set_after_a_rollback.case`.
