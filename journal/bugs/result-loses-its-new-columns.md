# A function's result lost its new columns

**Found by** independent testers (models).

**How it showed.** `to_jsonb(take())` lacked a column that was added while the call waited. `SELECT widen()` and `CALL migrate(r)` got 40001 on
every try if the routine had changed the columns itself.

**Cause.** Every result was carried back to the catalog of its caller's statement, which has no place for a newer column.

**Fix.** Only a statement that reads a row by position needs that. A pass over the bound statement marks each call whose row is only sent, printed, made into
JSON, discarded or assigned. Such a result, and any procedure's, keeps its own columns, and a variable takes it with its catalog.

**Rejected.** Leaving the new fields at the end of every result would break comparisons, and does nothing for a drop. 40001 for each lost value would
refuse `SELECT id FROM migrate()` for ever.

**Left.** A statement that takes the row apart, as `FROM f()` does, or passes it through `WITH`, a cursor or a body's query, gets the columns that it began with, and 40001 if one has gone.

**Cost.** A statement with a volatile call that returns rows is walked a few more times when it is bound.

**Test.** `tests/e2e/test_rows_with_new_columns.py`, and `tests/differential/test_kept_rows.py`.
