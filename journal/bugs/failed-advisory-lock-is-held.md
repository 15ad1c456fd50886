# A lock call that timed out held its lock

**Found by** an independent tester (a model).

**How it showed.** With the voters paused, `pg_advisory_lock` got 57014 or 55P03, and no other session could take the
lock afterwards.

**Cause.** The lock was granted, and the held reply was then withdrawn. The rollback that follows does not release a
session's locks.

**Fix.** `UntoldEffects` lists the locks that held replies took, and a withdrawal gives them back. What cannot be taken
back keeps its reply: an unlock, `setval`, a message outside the transaction, and a change to a slot.

**Test.** `tests/pgwire/untold_effects_test.cpp`.

**Cost.** The replies of those last four obey no timeout while they wait for a voter or an unsaved commit.
