# Stored text followed no field of a row type

**Found by** the model that fixed [views over functions](view-over-a-function-follows-no-column.md).

**How it showed.** After two columns swapped names, an index on `(split(n)).a` was stale, and a view over a function that returns a view's rows read the other column.

**Cause.** Only views and policies recorded the fields that they read, and only of tables. Six places listed a table's texts by hand.

**Fix.** `stored_texts` is the one list, and the binder's `uses_of` says which fields a text takes. Saving a shape refuses to change those, and dropping a column cascades to them. A temporary
object that another session's change has overtaken gets 42P17. The record is worked out when it is needed. Storing it lost, since it would have had to wait for a cluster version, and older shapes would lack it.
The lists of relations that views and defaults store are still there, since 0.4.0 reads them.
The first version took `'{}'` for a literal of a row, and a tester found that it stopped `ADD COLUMN`.

**Test.** `tests/sql/cases/schema/fields_in_stored_text.case` and `tests/differential/test_changes_under_dependents.py`.
