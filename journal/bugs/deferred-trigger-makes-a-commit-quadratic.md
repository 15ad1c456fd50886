# A commit read a child table once for each parent

**Found by** an independent tester (a model).

**How it showed.** With a deferred trigger and an unindexed deferred key, deleting 5,000 parents took 38 s. No release had this.

**Cause.** Keys are checked between triggers, and each check searched afresh.

**Fix.** A deferred queue keeps a `ChildForecast` until it is empty, the catalog changes or a savepoint is rolled back.

**Test.** `tests/e2e/test_changes_beside_bodies.py`. It checks the answers, not the time.
