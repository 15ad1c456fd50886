# An aggregate checked the wrong role

**Found by** an independent tester (a model).

**How it showed.** Its caller needed `EXECUTE` on its transition function, and its creator did not.

**Cause.** The steps were called as any function is.

**Fix.** They are checked for the aggregate's owner, at `CREATE` and at each use.

**Test.** `tests/sql/cases/roles/execute.case`.
