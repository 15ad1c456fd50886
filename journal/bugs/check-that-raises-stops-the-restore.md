# A check that raised stopped a restore

**Found by** an independent tester (a model).

**How it showed.** The restore stopped for good if a check's function said `RAISE`, or read a materialized view.

**Cause.** Only classes 22, 23 and 54 counted as a row that does not fit, and views were refreshed last.

**Fix.** Any error of a rule's function counts, unless it may be the node's. An index that is built despite misfits passes over what a
function raises. Refreshes come before the rules that may read them.

**Test.** `tests/e2e/test_restore_order.py`.
