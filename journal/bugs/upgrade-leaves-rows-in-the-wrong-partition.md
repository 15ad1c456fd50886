# The upgrade left rows in the wrong partition

**Found by** an independent tester (a model).

**How it showed.** A partition key had an expression that this release corrects. A query that was pruned by it missed rows, with no warning.

**Cause.** The upgrade looked at no partition key.

**Fix.** Such a table is not pruned until the upgrade has found every row in its place, at cluster version 5. Otherwise it warns. It moves no row, since that would fire triggers and reach subscribers.
Until a user has moved them, a dump of that table does not restore.

**Test.** `tests/e2e/test_old_meanings.py`.
