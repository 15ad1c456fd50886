# A validation ran a domain's function as the superuser

**Found by** an independent tester (a model).

**How it showed.** A superuser's `VALIDATE CONSTRAINT` or `ALTER TYPE` ran a role's function with the superuser's
rights.

**Cause.** Upkeep took the owner's role only for an expression that visibly called a function. Making a composite checks
its fields' domains with no such call.

**Fix.** Whatever makes a composite or a domain's value runs as the owner too.

The test found another route: binding a composite's literal ran the checks too, as when a superuser's new partition
copied a default. In a definition they now wait until the literal is used.

**Test.** `tests/sql/cases/roles/upkeep_by_a_superuser.case`.
