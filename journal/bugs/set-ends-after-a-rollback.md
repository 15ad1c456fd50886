# A set ended early after ROLLBACK TO

**Found by** an independent tester (a model). No release had it.

**How it showed.** A SQL function filled a table and then read it. A cursor over that gave no more rows after a rollback to a
savepoint from before its first fetch.

**Cause.** Its last query was left unread, and went on over rows that were gone.

**Fix.** Such a call starts again, as in PostgreSQL 15. PostgreSQL 18 gets an internal error. Running the query whole under a savepoint
was rejected, since that locks rows which nobody fetches.

**Test.** `tests/sql/cases/routines/set_after_a_rollback.case`.
