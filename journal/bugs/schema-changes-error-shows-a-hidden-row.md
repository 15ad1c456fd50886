# A schema change's error showed a hidden row

**Found by** an independent tester (a model).

**How it showed.** `CREATE UNIQUE INDEX` and `ADD FOREIGN KEY` showed keys that a forced policy hid.

**Cause.** Only the errors of queries and `COPY` lost their details.

**Fix.** Those of every schema change go the same way.

**Test.** `tests/sql/cases/roles/policies_and_their_roles.case`.
