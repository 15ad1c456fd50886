# A column in an IN list changed how the rest compared

**Found by** an independent tester (a model).

**How it showed.** `rate IN (usual, 0.1, 0.5)` missed a `real` 0.1.

**Cause.** One column or subquery kept the whole list from taking a common type.

**Fix.** The items that do not read the query's own row always take one.

**Test.** `tests/sql/cases/query/lists_and_samples.case`.
