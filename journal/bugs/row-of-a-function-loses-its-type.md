# A function's row lost its type

**Found by** an independent tester (a model).

**How it showed.** `array_agg(x)` over `unnest(items) x` was `record[]`. NULLIF lost the type too.

**Cause.** Only a table's whole row was given a type, and NULLIF took its operator's.

**Fix.** Both keep it.

**Test.** `tests/sql/cases/values/rows_as_values.case`.
