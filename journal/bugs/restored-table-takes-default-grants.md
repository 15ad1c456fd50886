# A restored table got the target's default privileges

**Found by** an independent tester (a model).

**How it showed.** A role could read a table that the source had revoked from it.

**Cause.** `CREATE TABLE` applied the restorer's defaults, and a dump revokes only from `PUBLIC` and the owner.

**Fix.** Under `baton.restoring` a new object gets no default privileges. A restore into PostgreSQL still does.

**Test.** `test_a_table_gets_none_of_the_targets_default_privileges`, in `tests/e2e/test_unfinished_restores.py`.
