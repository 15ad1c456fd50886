# Planning sorted values that had no order

**Found by** an independent tester (a model).

**How it showed.** `WHERE (e).kind = 1` got 42883 now and then, for a composite with a `json` field.

**Cause.** Every row type has an ordering, so the planner sorted its sample.

**Fix.** It samples no column of rows. The sort in a write's recheck asks about each field.

**Test.** `tests/sql/cases/values/rows_as_values.case`.
