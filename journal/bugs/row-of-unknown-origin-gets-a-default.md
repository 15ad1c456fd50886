# A row of unknown origin got a new column's default

**Found by** reading what [an earlier fix](another-tables-row-gets-a-default.md) had left.

**How it showed.** Another session ran `ADD tax int DEFAULT 5` during a call. `e := ROW(7)`, a row's text, or a function's row of another table then gave `e.tax` 5,
where PostgreSQL has NULL or an error.

**Cause.** A row that was too short was guessed to be the table's own, unless the one caller that knew better undid that.

**Fix.** Each caller tells `realign` which relation the fields were read from, and `takes_added_columns` alone decides. The table's own row gets the default, and another's
does not. An unknown one gets 40001, unless every missing column is NULL in old rows too.

**Cost.** A table's own row that was kept as text across such a change now needs a retry.

**Test.** `tests/sql/cases/values/default_of_a_kept_row.case`.
