# Another table's row got a new column's default

**Found by** `tests/differential/test_kept_rows.py`, with seed 123.

**How it showed.** Another session ran `ADD tax int DEFAULT 5` during a call. A row of `archive` that was then assigned to a variable of that table had 5, where PostgreSQL has NULL.

**Cause.** Any row that was too short was taken for one of the table's own from before the change.

**Fix.** A row that is known to be another table's first gains that table's new columns, and is then filled up with NULLs.

**Left.** A row whose table is not known still got the default, until [a later fix](row-of-unknown-origin-gets-a-default.md).

**Test.** `tests/sql/cases/values/default_of_a_kept_row.case`.
