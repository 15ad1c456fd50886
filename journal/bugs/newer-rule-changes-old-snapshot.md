# A newer CHECK or NOT NULL changed what an older snapshot read

**Found by** an independent tester (a model).

**How it showed.** Once a REPEATABLE READ transaction wrote to the table, old rows that broke the new rule
vanished from its queries, or sorted wrongly.

**Cause.** A writer takes in the newest shape, and the planner trusted its rules for the snapshot's rows.

**Fix.** In such a shape a newer check counts as not validated, and a newer NOT NULL is kept in a field that
only writers read. The sibling was a transaction's own new rule, which was checked only against the newest
rows. Its snapshot must obey it too, or it gets 40001.

**Test.** `tests/sql/cases/schema/older_transactions.case`.

**Cost.** Adding such a rule under REPEATABLE READ scans the table twice.
