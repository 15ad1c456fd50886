# tableoid in an outer join ended the node

**Found by** an independent tester (a model).

**How it showed.** The missing side's `tableoid` gave SIGSEGV, and its `ctid` XX000.

**Cause.** Their functions were marked strict, but that only informs the planner. Each body had to test for NULL itself,
and these two did not.

**Fix.** The one wrapper of the binder's own functions gives NULL for a strict one, and the bodies' tests are gone.

**Test.** `tests/sql/cases/query/system_columns_above_scans.case`.
