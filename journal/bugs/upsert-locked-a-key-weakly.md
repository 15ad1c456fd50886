# An upsert that might assign a key locked the row too weakly

**Found by** an independent tester (a model).

**How it showed.** After `ON CONFLICT DO UPDATE SET id = 3 WHERE false`, another session got `FOR KEY SHARE` on the row.
In PostgreSQL it waits.

**Cause.** The conflicting row was always locked `FOR NO KEY UPDATE`, and more strongly only when a key did change.

**Fix.** It is locked `FOR UPDATE` if the clause assigns a key's column, or one that such a column is generated from.

**Test.** `test_an_upsert_locks_a_key_that_it_might_assign` in `tests/e2e/test_key_changes.py`.

**Cost.** As in PostgreSQL, `SET id = excluded.id` waits for transactions that have added children of the row. Not measured.
