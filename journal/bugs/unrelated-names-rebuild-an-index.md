# Unrelated names rebuilt an index

**Found by** an independent tester (a model).

**How it showed.** With the word execute in an indexed body, every `CREATE FUNCTION` rebuilt the index, or failed. So did a view with a parameter's name, and its maker's search path gave other keys.

**Cause.** Rebuilding too much was thought to cost only time. But a rebuild runs under the session's settings.

**Fix.** `EXECUTE` reaches only names whose start is in the body, and a view's name must come after `FROM` or `TABLE`. Later, rebuilds [stopped depending on the session](new-view-spoils-an-index.md).
That change again took the bare word for a computed statement, and any role's new view locked the table. Comments and strings are now skipped, and neither a view nor a function in a closed schema counts.

**Test.** `tests/sql/cases/schema/unrelated_names.case` and `unrelated_changes.case`.
