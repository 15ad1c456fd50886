# A trigger's statement checked its caller's deferrable key

**Found by** an independent tester (a model).

**How it showed.** `UPDATE item SET pos = pos + 1` got 23505 if a BEFORE trigger wrote to any table with children.

**Cause.** Checks for the statement's end lay in the same queues as those for the commit, and every statement's end ran
all that were not deferred.

**Fix.** A writer keeps its own immediate checks, as it does for foreign keys. A statement's end no longer looks at the
session's queues.

**Test.** `tests/sql/cases/routines/cascades_and_triggers.case`.
