# A refresh dropped the waiting changes of a table that had left

**Found by** an independent tester (a model).

**How it showed.** Transactions were applied without their rows in a partition that was later detached.

**Cause.** Changes to a table that was not in the newest listing were left out.

**Fix.** A change is left out only if a copy has it. Keeping a list of leaving tables was set aside: it would still miss one that
joined and left between two refreshes.

**Test.** `test_a_refresh_keeps_the_waiting_changes_of_a_table_that_has_left` in `tests/e2e/test_following.py`.

**Cost.** A table that was published by mistake and taken out again still gets its changes, or stops the subscription.
