# A subscriber stopped for its own partition, and refused the comparison that the manual advises

**Found by** an independent tester (a model).

**How it showed.** A partition that only the subscriber had was replaced, and the next row in its range stopped a subscription to PostgreSQL.
And after `ALTER COLUMN ... TYPE` on a Baton publisher, `baton_compare_subscription` gave 55000.

**Cause.** Every partition here was taken to stand for one there. A comparison passed only doubts, and a Baton publisher's rewrite is a stop that `SKIP` passes.

**Fix.** A partition that has left here is forgotten if the last look has no namesake. Markers do not list a Baton publisher's partitions, so that case is still a known issue.
Under a comparison, the rewrite becomes a doubt, which lasts unless the table is equal.

**Test.** `tests/e2e/test_new_partitions.py` and `test_changed_sources.py`.
