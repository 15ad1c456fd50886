# Only a superuser could restore once schema `public` had had a grant

**Found by** an independent tester (a model).

**How it showed.** The restore was refused with "must be member of role pg_database_owner".

**Cause.** The dump then gives that schema to its owner, and in Baton only the first superuser is that role.

**Fix.** If that is refused, the schema goes to the restorer, like all else of that superuser's. Skipping the step would have let a restorer who does not own the schema lose its grants unnoticed.

**Test.** `test_the_owner_of_public_restores_its_grants`, in `tests/e2e/test_restores_by_other_roles.py`.
