# LOCK on a view locked tables that it only names

**Found by** an independent tester (a model).

**How it showed.** A view with `'t'::regclass` in it locked `t`, and its owner needed the right to.

**Cause.** LOCK followed the view's dependencies, which do not tell a name from a read.

**Fix.** If a dependency has no columns, the view's text is bound again to see what it reads. A mark in the catalog
would have changed the format, and stored views would lack it.

**Test.** The end of `tests/sql/cases/session/lock_table.case`.

**Cost.** LOCK binds such a view. Not measured.
