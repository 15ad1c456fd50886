# A policy that reads pg_auth_members saw a revoked membership

**Found by** an independent tester (a model).

**How it showed.** In an old snapshot such a policy let a former member in, where `pg_has_role` did not.

**Cause.** System tables show the snapshot's catalog.

**Fix.** `pg_auth_members` leaves out the reader's own memberships that have been revoked. Those of other roles stay, so a dump is still right for its snapshot.

**Test.** `session/rights_in_the_past.case`.
