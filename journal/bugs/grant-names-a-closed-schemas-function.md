# A grant could name a closed schema's function

**Found by** `tests/differential/test_rights_of_roles.py`.

**How it showed.** `GRANT` and `REVOKE` on a function needed no `USAGE` on its schema.

**Cause.** They were the only statements to look a function up without that check.

**Fix.** They make it.

**Test.** `tests/sql/cases/roles/execute_in_views_and_policies.case` and `tests/e2e/test_asked_rights.py`.
