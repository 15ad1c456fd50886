# A restore ran a partition's functions as the superuser

**Found by** an independent tester (a model).

**How it showed.** `current_user` was the restorer in a check or index of a partition.

**Cause.** Every step in the list of views was taken for a view, whose owner had to wait. `ATTACH PARTITION` is in that list.

**Fix.** No step is sorted by a guess at its subject. Every owner is given in the transaction that creates the object.

**Test.** `tests/e2e/test_unfinished_restores.py`.
