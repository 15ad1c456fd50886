# A cursor kept what its functions had read

**Found by** `tests/differential/test_rights_of_roles.py`.

**How it showed.** After a revocation, a cursor went on giving the rows that a function had read, or that `pg_has_role` had let through a policy.

**Cause.** A cursor makes rows before they are fetched, and a fetch checked only what its own plan lists.

**Fix.** While it makes rows, it notes the privileges, policies, definers and inquiries that are used. A fetch after any change of
the catalog asks for them again. That missed a cursor which had yet to run, and whose catalog still called a function a definer.

Running a `SCROLL` cursor only at its first fetch was rejected, since batches, sorts and `WITH HOLD` also run ahead. So was counting every
inquiry: a script that lists a role's tables and revokes each would fail.

**Test.** `Protocol.ARevocationBindsTheRowsThatAPortalsFunctionHasRead`, `tests/sql/cases/roles/cursors_over_functions.case` and `tests/e2e/test_asked_rights.py`.

**Cost.** Rewriting a policy that bound a cursor's function ends the cursor, even if it shows more. At first any change to the table's
policies did, until a tester (a model) added one for another role.
