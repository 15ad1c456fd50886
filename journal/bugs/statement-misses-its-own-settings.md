# A statement missed its own settings

**Found by** an independent tester (a model).

**How it showed.** After `set_config('TimeZone', ...)` or a function's `SET`, the rest of the statement stored the old zone's
date. A function's `SET` clause undid a plain `SET` to the session's own value. And a trigger dropped a row with no columns.

**Cause.** A run copies the context once, and stable built-in functions did not count as able to tell the order of calls. A `SET`
was known only by a change of value. A row was known to be there only by having a field.

**Fix.** Whatever can change a setting brings its caller's copy up to date, and such a statement goes a row at a time. Settings
count how often each was set. A row trigger's event says which rows it has.

**Test.** `tests/sql/cases/routines/settings_in_bodies.case` and `tests/sql/cases/routines/rows_without_columns.case`.
