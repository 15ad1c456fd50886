# A cascade looked like a direct change

**Found by** an independent tester (a model).

**How it showed.** A trigger with `WHEN (pg_trigger_depth() = 0)` fired for cascaded rows.

**Cause.** Only a trigger's function raised the depth. In PostgreSQL an action is a trigger too.

**Fix.** An action raises it while it changes a child.

**Test.** `tests/sql/cases/routines/cascades_and_triggers.case`.
