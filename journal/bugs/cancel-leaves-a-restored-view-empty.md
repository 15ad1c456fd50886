# A restore swallowed a cancel

**Found by** an independent tester (a model).

**How it showed.** It succeeded with a warning, and left the materialized view that it was filling without rows.

**Cause.** There were two lists of the errors that are not a step's own fault, and one lacked cancels and damage.

**Fix.** There is one list. The restore stops, and carries on when it is run again.

**Test.** `test_a_cancelled_refresh_stops_the_restore`, in `tests/e2e/test_unfinished_restores.py`.
