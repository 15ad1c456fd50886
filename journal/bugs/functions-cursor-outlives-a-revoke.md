# A function's cursor outlived a REVOKE

**Found by** an independent tester (a model).

**How it showed.** A cursor from `OPEN` gave rows after `REVOKE SELECT`.

**Cause.** Its portal had no plan to check, and a function's own `FETCH` checked nothing.

**Fix.** It has the plan and the role that opened it, which may be a definer. Both kinds of fetch check them.

**Test.** `tests/sql/cases/roles/cursors.case`.
