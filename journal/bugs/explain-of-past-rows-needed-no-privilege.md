# EXPLAIN over baton_rows_at gave any table's values away

**Found by** an independent tester (a model).

**How it showed.** A role with no grant read three salaries from the row counts of 81 plans.

**Cause.** Rights were checked only when the scan opened, but the planner estimates on today's table.

**Fix.** The statement needs `SELECT` on the columns of today's table.

**Test.** `session/rights_in_the_past.case`.
