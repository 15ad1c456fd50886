# A restore swallowed a cancel

**Found by** an independent tester (a model).

**How it showed.** It succeeded with a warning, and left the materialized view that it was filling without rows.

**Cause.** There were two lists of the errors that are not a step's own fault, and one lacked cancels and damage.

**Fix.** It has those codes now, so the restore stops, and carries on when it is run again. The first fix took their whole classes, and a second tester (a model)
stranded a restore with a function that raises XX000.

**Test.** `test_a_cancelled_refresh_stops_the_restore`, in `tests/e2e/test_unfinished_restores.py`.
