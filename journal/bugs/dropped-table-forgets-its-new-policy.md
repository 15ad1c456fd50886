# A dropped table forgot its new policy

**Found by** an independent tester (a model).

**How it showed.** A snapshot from before a policy read all rows once the table was dropped.

**Cause.** There was no newest shape to compare its policies with.

**Fix.** The row of grants that outlives a table has its last policies. That needs cluster version 5. Before it,
dropping a table with row security takes its grants away.

**Test.** `tests/sql/cases/roles/old_snapshots.case`.
