# A caller got the value of a column that had been replaced

**Found by** an independent tester (a model).

**How it showed.** A function read a row, replaced one of its columns and returned the row. The caller got the old value under the new column's name.

**Cause.** `RETURN r` took the row straight from the catalog that it was read in to the caller's, past the body's own change.

**Fix.** The row first follows that change. It then [stays whole](result-loses-its-new-columns.md), or a caller that takes it apart gets the
column that now has the name. That needs the change to be the session's own, and the value to fit the old type exactly.

**Failed attempt.** The first gave 40001, which no retry mends, and only if the row had been read in the middle of the migration. It missed
`DROP v, ADD v`.

**Test.** `test_a_function_replaces_a_column_of_its_result` in `tests/e2e/test_rows_with_new_columns.py`.
