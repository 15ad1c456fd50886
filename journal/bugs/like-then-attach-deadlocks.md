# Two loaders of partitions deadlocked

**Found by** an independent tester (a model).

**How it showed.** Each made a table `LIKE` the parent and attached it. One got 40P01. No release had this.

**Cause.** The fix for `LIKE` under an old snapshot took a writer's lock on the source, which both then had to strengthen.

**Fix.** `LIKE` compares its source with the snapshot's and takes no lock. The copy does not depend on the source afterwards.

**Test.** `tests/e2e/test_changes_beside_bodies.py`.
