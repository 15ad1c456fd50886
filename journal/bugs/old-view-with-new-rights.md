# An old snapshot read a view's old definition with its new grants and owner

**Found by** an independent tester (a model).

**How it showed.** A view that was narrowed and granted in one transaction showed its wide form to an older
snapshot. A role could also replace its view of `pg_authid`, have it taken over by a superuser, and read the
verifiers. A dropped column showed after a GRANT.

**Cause.** Plans come from the snapshot's catalog, and were checked against the newest rights alone.

**Fix.** Where a relation has been redefined, rewritten or dropped, or has lost a column, the snapshot's own
rights must allow the plan as well. Otherwise it gets 40001. A REVOKE still acts at once.

**Test.** `tests/sql/cases/schema/older_transactions.case`.

**Cost.** A lookup for each relation, in statements that are older than the newest catalog. Not measured.
