# baton_split showed keys past privileges

**Found by** an independent tester (a model).

**How it showed.** It gave keys without `USAGE` on the schema, and from before a `TRUNCATE` and the grant.

**Cause.** It checked only the table's grants.

**Fix.** It also makes the check that a query does.

**Test.** `tests/sql/cases/roles/old_snapshots.case`.
