# DROP OWNED forgot policies

**Found by** an independent tester (a model).

**How it showed.** The role kept a policy's rows, and could not be dropped.

**Cause.** Nothing took it out of policies.

**Fix.** `DROP OWNED` does, and drops a policy that has no role left. Only the table's owner can take one out of a
restrictive policy that way, or a role could free itself.

**Test.** `tests/sql/cases/roles/policies_and_their_roles.case`.
