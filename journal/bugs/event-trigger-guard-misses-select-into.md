# Event triggers missed SELECT INTO and subscriptions

**Found by** an independent tester (a model).

**How it showed.** A guard for those tags let both through. `REINDEX` fired, unlike in PostgreSQL 15.

**Cause.** The first had the tag `CREATE TABLE AS`, and the second is no `ast::Ddl`.

**Fix.** Each has PostgreSQL's tag and fires. A subscription's own commit comes after the triggers.

**Test.** `tests/sql/cases/roles/event_triggers.case`.
