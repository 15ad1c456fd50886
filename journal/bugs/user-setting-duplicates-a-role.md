# The user setting made two roles of one name

**Found by** an independent tester (a model).

**How it showed.** With `user = "app"` and a role `app`, `pg_roles` had both, and the application's password was
refused.

**Cause.** The first superuser's name comes from the settings, and was never compared with the stored roles.

**Fix.** The stored role keeps its name, and the first superuser adds `_superuser` to its own meanwhile. Refusing to
start was rejected: a folder in that state must open, and a replica can meet the role in its log.

**Test.** `tests/e2e/test_rights_on_nodes.py`.
