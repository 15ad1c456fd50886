# A filter brought back rows that EXCEPT had removed

**Found by** an independent tester (a model).

**How it showed.** `scale(price) = 1` dropped the 1.00 that should have removed 1.0. A cast failed on a removed row.

**Cause.** Every filter went to both sides of every set operation.

**Fix.** One moves only if it treats equal values alike. Below `EXCEPT` or `INTERSECT` it must also be unable to fail.

**Test.** `tests/sql/cases/query/conditions_that_stay.case`.
