# Values sent for a generated column were dropped

**Found by** an independent tester (a model).

**How it showed.** After `DROP EXPRESSION` on the publisher, the subscriber stored 4 where it was sent 99.

**Cause.** A Baton publisher sends a generated key, so sent values were ignored for every generated column.

**Fix.** What the writer computed, or the row has, must be what was sent. A first copy, which does not read such
columns, stops if the publisher's is plain.

**A first try** asked `pg_attribute`, and so stopped every copy of a generated key from Baton, which calls that plain on
purpose. Another tester found it.

**Test.** `test_a_sent_value_is_stored_or_stops_it` in `tests/e2e/test_subscribed_tables.py`.
