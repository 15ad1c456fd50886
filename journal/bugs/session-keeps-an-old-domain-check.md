# A session kept a domain's old check

**Found by** an independent tester (a model).

**How it showed.** After a function in the check got another default argument, an old session stored a value that new ones refused.

**Cause.** The compiled check was kept for as long as the constraints had the same OIDs.

**Fix.** It is kept for one catalog.

**Test.** `tests/sql/cases/values/domains_and_snapshots.case`.
