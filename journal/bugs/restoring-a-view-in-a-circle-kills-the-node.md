# A function of rows with no columns ended the node

**Found by** an independent tester (a model).

**How it showed.** `SELECT f()` ended the node if `f` returned `SETOF` a relation with no columns. A restore's stand-in for a view is one.

**Cause.** The binder took an empty list of columns to mean single values, made one column, and then looked up its name in that list.

**Fix.** Such a call has no columns.

**Test.** `tests/sql/cases/values/rows_without_fields.case`.
