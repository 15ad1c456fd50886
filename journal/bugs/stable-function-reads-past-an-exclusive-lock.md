# A stable function read past ACCESS EXCLUSIVE

**Found by** an independent tester (a model).

**How it showed.** Its query read a locked table at once.

**Cause.** The wait was part of opening a view, and such a query uses its caller's.

**Fix.** It waits too, and then goes on in its caller's view.

**Test.** `tests/sql/cases/routines/own_views.case`.
