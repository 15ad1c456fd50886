# An index went stale behind a view

**Found by** an independent tester (a model).

**How it showed.** A lookup missed its row, and `DELETE` got XX002.

**Cause.** The search for callers followed only routines.

**Fix.** It follows views, and a view's own change rebuilds too.

**Test.** `tests/sql/cases/schema/names_in_indexed_bodies.case`.
