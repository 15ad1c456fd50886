# A snapshot taken in a body was the caller's

**Found by** an independent tester (a model).

**How it showed.** `s := pg_current_snapshot()` after a lock's wait missed the last holder's commit, which the query before it had
seen.

**Cause.** An expression took a view only if it called a user's stable function.

**Fix.** That of [the old schema](expression-in-a-body-sees-an-old-schema.md). It goes by `Function::needs_session`, so no list of
functions must be kept.

**Test.** `tests/sql/cases/routines/own_views.case`.
