# A cascade ignored a DO INSTEAD NOTHING rule

**Found by** an independent tester (a model).

**How it showed.** Deleting an account deleted its rows in an append-only journal.

**Cause.** Rules were applied by the binder, and an action is not bound.

**Fix.** An action that meets a child under such a rule gets 23503. PostgreSQL's XX000 was not copied, since Baton keeps
that for its own faults.

**Test.** `tests/sql/cases/routines/cascades_and_triggers.case`.
