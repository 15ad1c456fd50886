# An assignment to a part skipped its domain

**Found by** an independent tester (a model).

**How it showed.** `SET terms.rates[1] = -100` was committed, and the table's COPY output no longer loaded.

**Cause.** Only the last step was checked, and an element lost its array's domain.

**Fix.** Each changed level has the base type, and is cast to its domain. The column's own check waits for the last assignment, so `SET s.low = 5,
s.high = 6` passes.

**Test.** `tests/sql/cases/values/domains_in_tables.case`.
