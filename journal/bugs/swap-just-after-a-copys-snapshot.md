# A table swapped as its copy began got the old table's rows

**Found by** an independent tester (a model).

**How it showed.** The subscriber had one table's rows and another's changes, and said `following`.

**Cause.** Tables are listed after the snapshot is taken, and read by name within it. Only PostgreSQL was asked whether the
name still meant the listed table.

**Fix.** Both kinds of publisher are asked, and the copy starts again if not.

**Test.** `test_the_copy_and_the_changes_are_of_one_table` in `tests/e2e/test_subscribed_tables.py`.
