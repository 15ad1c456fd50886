# Any role could switch event triggers off

**Found by** an independent tester (a model).

**How it showed.** After `SET baton.restoring = on`, a superuser's `SECURITY DEFINER` function fired none.

**Cause.** The setting counted if the current role was a superuser.

**Fix.** The session's own role must be one too.

**Test.** `tests/sql/cases/roles/event_triggers.case`.
