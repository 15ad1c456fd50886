# A join split a window's partition

**Found by** an independent tester (a model).

**How it showed.** A count over equal prices was 1 and not 2, in a join on `price::text`.

**Cause.** Any condition on the partition's columns moved below the window.

**Fix.** It must treat equal values alike, as it now must for `GROUP BY` and `DISTINCT`.

**Test.** `tests/sql/cases/query/conditions_that_stay.case`.
