# A cancelled lock call held its lock on a healthy cluster

**Found by** an independent tester (a model), trying [an earlier fix](failed-advisory-lock-is-held.md).

**How it showed.** Under random cancels, three in four calls of `pg_advisory_lock` that got 57014 held the lock.
PostgreSQL 15 has the same window, but it is too short to meet.

**Cause.** Locks were given back only if the cancel ended the wait for a voter. One that came just before that wait, or
as it ended, was thrown by the executor or by the commit.

**Fix.** The commit of a transaction with no changes ignores cancels, since nothing is left to stop. A statement that
is cancelled after it took a lock has its replies withdrawn, which gives the lock back. Replies can now be withdrawn
until an implicit commit has succeeded.

**Test.** `ALockIsHeldOnlyIfItsCancelledStatementSucceeds` in `tests/pgwire/untold_effects_test.cpp`.

**Cost.** A cancelled `SELECT pg_advisory_lock(1), pg_sleep(9)` gives its lock back, where PostgreSQL keeps it. Speed
was not measured.
