# A cascade needed no privilege

**Found by** `tests/differential/test_rights_of_roles.py`.

**How it showed.** It changed a child whose owner lacked `DELETE` or `UPDATE` on it, or `USAGE` on its schema.

**Cause.** An action has no plan, and privileges were checked only for plans.

**Fix.** It asks for those of the statement that it stands for, on the table that declares the key, even if there is no child.

**Test.** `tests/sql/cases/roles/rights_of_actions.case` and `tests/e2e/test_asked_rights.py`.

**Cost.** A parent's change now gets 42501 in such a database, as in PostgreSQL.
