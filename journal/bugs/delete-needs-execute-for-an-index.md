# DELETE needed EXECUTE for an index

**Found by** an independent tester (a model).

**How it showed.** It got 42501 for the function of an index's expression.

**Cause.** Baton works out a deleted row's entries, which PostgreSQL never does.

**Fix.** The index's own calls take no right there. What their bodies call still does. Running them as the owner was
rejected, since the caller's search path would then bind the owner's names.

**Test.** `tests/sql/cases/roles/execute.case`.
