# Event triggers missed grants

**Found by** an independent tester (a model).

**How it showed.** None fired for `GRANT`, `REVOKE`, `ALTER DEFAULT PRIVILEGES` or `DROP OWNED`.

**Cause.** They fired only for an `ast::Ddl`.

**Fix.** These fire too. `pg_event_trigger_ddl_commands()` has their row, or an existing audit would have failed every
`GRANT`.

**Test.** `tests/sql/cases/roles/event_triggers.case`.
