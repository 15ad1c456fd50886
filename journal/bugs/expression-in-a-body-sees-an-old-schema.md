# An expression in a body saw an old schema

**Found by** an independent tester (a model).

**How it showed.** `to_regclass`, `nextval` and calls missed what a called routine or a lock's last holder had made, and found
what a handler had undone. `SELECT make('t'), to_regclass('t')` gave NULL.

**Cause.** A simple expression used the catalog of its frame's last query.

**Fix.** In a volatile routine, an expression that can ask the session anything takes a new view and its catalog. Any other checks
that a new view would have its plan's catalog, which costs two comparisons. A view for every expression was rejected, since each
uses up one of a transaction's 2^32 statement numbers. After a volatile call, its caller looks up names in the later catalog, but
keeps its own for trees.

**Test.** `tests/sql/cases/routines/own_views.case`.

**Cost.** A million `x := current_setting(...)` went from 0.13 s to 0.37 s, a million calls of an empty volatile function from
0.07 s to 0.12 s, and 300,000 inserts under a trigger that calls `nextval` from 0.44 s to 0.54 s. Each is the best of five, on a
busy machine. Plain arithmetic did not change.
