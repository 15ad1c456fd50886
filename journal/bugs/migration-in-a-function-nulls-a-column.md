# A migration in a function turned a column to NULLs

**Found by** an independent tester (a model).

**How it showed.** `SELECT migrate()` filled a lookup table, and converted a column with a stable function that read it. Every row
got NULL. Defaults, checks and indexes went wrong in the same way.

**Cause.** A volatile routine's frame kept its caller's view. Its queries opened their own, but its commands did not, so the
stable function read through the outer SELECT's.

**Fix.** A volatile routine's frame starts with no view.

**Test.** `tests/sql/cases/routines/own_views.case`.
