# One function's error ended the check

**Found by** an independent tester (a model).

**How it showed.** An indexed function failed, so no later table and no page was checked.

**Cause.** Any error but damage ended a node's check.

**Fix.** The table is reported as not checked. Only a lost session ends the check.

**Test.** `tests/e2e/test_check_covers_all.py`.
