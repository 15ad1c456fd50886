# A copy of a record shifted

**Found by** an independent tester (a model).

**How it showed.** After another session's `DROP COLUMN`, `SELECT r.* INTO kept` and `INSERT INTO t VALUES (kept.*)` stored the debit as the credit.

**Cause.** `INSERT` had a check of its own, which asked how old the variable was. A copy is new, and has the old fields. So has an argument.

**Fix.** The check is now of the place that values go to, and does not ask how they came. The binder lists the values that fill columns by their order.
`INSERT`, `MERGE` and conversions to a row type put their names to one test, against each version of the table that a running body can have seen.
A field that has moved with its column may not fill a column of another name, in `SET (...)` either.

**Rejected.** Passing a variable's age on to its copies is one more patch for each way to copy, and cannot follow a text.

**Cost.** In a call that spans another session's drop, an `INSERT ... SELECT *` with no column list gets 40001 if its names are not the table's,
even from an unrelated table. So does one from a `UNION`.

**Left.** A record that is too wide for the table gets 42601 from the binder, and not 40001. Values that pass through plain variables with other names are
not known for a row's.

**Test.** `tests/sql/cases/values/copies_of_kept_rows.case`, and `tests/differential/test_kept_rows.py`.
