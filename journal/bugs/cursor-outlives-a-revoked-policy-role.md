# A cursor outlived the revocation of a policy's role

**Found by** an independent tester (a model).

**How it showed.** After `REVOKE managers` or `NOBYPASSRLS`, an open cursor gave the rest of its rows.

**Cause.** A run asks once which policies bind it, and a fetch checked only privileges.

**Fix.** A portal keeps those answers. A fetch gets 42501 if any has changed against the role.

**Test.** `tests/sql/cases/roles/cursors.case`.
