# AFTER triggers waited for all foreign keys

**Found by** an independent tester (a model).

**How it showed.** A trigger named "Archive" found an invoice's lines gone. In PostgreSQL it sorts before the key's own
trigger, and runs first.

**Cause.** Keys and triggers had separate queues with no common order, and all the keys went first, also at the commit.

**Fix.** Each changed row gets a turn from one counter of the session's, and all that is queued for it has that number.
The queues are merged by it. Rows with no trigger between them still share one search for their children.

**Test.** `tests/sql/cases/routines/cascades_and_triggers.case`.

**What the first fix cost.** A child table with no index on its key was then read once for each parent, as in PostgreSQL.
Deleting 1,000 parents under a trigger, beside 200,000 children, went from 0.04 s to 15 s. `ChildForecast` now reads it
once for 1,024 turns. At the commit, between deferred triggers, it is still read for each.
