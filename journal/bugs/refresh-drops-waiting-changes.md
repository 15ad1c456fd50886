# A refresh dropped the waiting changes of a table that had left

**Found by** an independent tester (a model).

**How it showed.** Transactions were applied without their rows in a partition that was later detached.

**Cause.** Changes to a table that was not in the newest listing were left out.

**Fix.** A table that leaves is stored as such, with its start. The first try stored nothing, and was
[wrong](changes-reach-a-table-that-was-never-copied.md) [twice](table-that-rejoins-is-not-copied.md).

**Test.** `test_a_refresh_keeps_the_waiting_changes_of_a_table_that_has_left` in `tests/e2e/test_following.py`.

**Cost.** A table that joins and leaves between two refreshes gets nothing.
