# Only a superuser could restore a trigger that is older than a generated column

**Found by** an independent tester (a model).

**How it showed.** A `BEFORE` trigger with `NEW.*` in its condition was refused.

**Cause.** The server excused it only for a superuser, though any owner can reach that state. It was the same for a column of 0.4.0 named `xmin`.

**Fix.** Any session with `baton.restoring` may make those.

**Test.** `test_a_trigger_may_be_older_than_a_generated_column`, in `tests/e2e/test_restores_by_other_roles.py`.
