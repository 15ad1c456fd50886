# A table renamed before its first copy was left out

**Found by** an independent tester (a model).

**How it showed.** It stayed empty, and the state was `following`.

**Cause.** No namesake on the publisher was taken to mean that it was no longer published.

**Fix.** If its OID is still published, the subscription stops, once the other tables are copied.

**Test.** `test_a_table_that_is_renamed_before_its_copy_stops_it` in `tests/e2e/test_subscribed_tables.py`.
