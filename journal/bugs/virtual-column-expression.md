# A virtual column's new expression went unnoticed

**Found by** an independent tester (a model).

**How it showed.** After `SET EXPRESSION` on PostgreSQL 18, the subscriber kept the old values and said `following`.

**Cause.** A new expression was known only by the rewritten file, and a virtual column rewrites none.

**Fix.** A look has a digest of each virtual column's expression. Another digest puts the table in doubt.

**Test.** `tests/e2e/test_changed_sources.py`, `test_a_new_virtual_expression_stops_it`.

**Cost.** One subquery in a full look.
