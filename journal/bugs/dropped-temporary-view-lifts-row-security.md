# Dropping a temporary view lifted row security

**Found by** an independent tester (a model).

**How it showed.** A tenant's query dropped its own temporary view while reading it, and got every tenant's rows.

**Cause.** The view's owner was looked up at the first row. An object with no row of grants counted as the first
superuser's.

**Fix.** `Identity::owner_of` gives an object that has gone the owner that it has in the statement's catalog. Giving it
no owner would have been safe too, but would have failed reports that read through something dropped.

**Test.** `tests/sql/cases/roles/cursors.case`.
