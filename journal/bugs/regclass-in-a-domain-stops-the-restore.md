# A regclass in a domain stopped a restore

**Found by** an independent tester (a model).

**How it showed.** Rows were loaded before the view or function that they named.

**Cause.** Only four type names made a table wait.

**Fix.** Views and functions exist before any row. Tables wait for the indexes if a `regclass` is anywhere in their types. A part that still
names something missing is loaded in the last transaction.

**Test.** `tests/e2e/test_restore_order.py`.
