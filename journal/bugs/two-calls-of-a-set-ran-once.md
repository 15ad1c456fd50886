# Two calls of a volatile set ran once

**Found by** an independent tester (a model).

**How it showed.** `SELECT pop(), pop()` deleted one row and gave it twice.

**Cause.** Equal set-returning calls share a column.

**Fix.** They run apart if every such call is a whole target. The first idea was never to share a volatile one, but PostgreSQL
does share them as soon as any set lies inside an expression.

**Test.** `tests/sql/cases/routines/repeated_sets.case`.
