# A subscriber deleted another row than its publisher

**Found by** an independent tester (a model).

**How it showed.** With two publishers feeding one table, or a PostgreSQL key with a generated part, a delete took the
wrong row, and the state stayed `following`.

**Cause.** `RowFinder` took the first row with the sent key, though nothing made that key unique here.

**Fix.** Unless the identity is the whole row, the search goes on, through all partitions, and a second match stops the
subscription. Without an index, that doubles the average scan.

**Test.** `test_a_delete_takes_no_row_of_another_publisher` in `tests/e2e/test_subscribed_tables.py`.
