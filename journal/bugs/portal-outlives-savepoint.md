# A portal outlived the savepoint that it started in

**Found by** an independent tester (a model).

**How it showed.** A FOR UPDATE portal that was bound before a savepoint and first read inside it gave
rolled-back values afterwards. It had also lost its table lock, so it locked rows of a table that was
rewritten meanwhile, and an update was lost.

**Cause.** Such a portal took its view and its table lock at its first Execute, but a rollback closed portals
by the time of their Bind.

**Fix.** A named portal that only reads or locks starts at Bind, as in PostgreSQL. Any portal that starts
later, such as one that writes, counts from its start, so the rollback closes it.

**Test.** `tests/pgwire/session_steps_test.cpp`, `ALockingPortalKeepsItsViewAndItsTableThroughASavepoint` and
`AWritingPortalGoesWithTheSavepointThatItRanIn`.

**Cost.** None.
