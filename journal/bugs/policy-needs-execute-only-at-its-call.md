# A policy needed EXECUTE only at its call

**Found by** `tests/differential/test_rights_of_roles.py`.

**How it showed.** Under `id > 0 OR f(id)`, a role without the right to `f` inserted rows that PostgreSQL refuses.

**Cause.** A plan has every role's policies, so their functions were left to check for themselves.

**Fix.** A statement lists them by policy, and asks for those that decide the role's rows. Asking for all that apply to it would
refuse more than PostgreSQL does: beside a policy that is just `true`, or where no permissive one applies.
A tester (a model) found that it still did for a table that goes unread, as in an unused `WITH`. The plan now decides that.

**Test.** `tests/sql/cases/roles/execute_in_views_and_policies.case` and `tests/e2e/test_asked_rights.py`.
