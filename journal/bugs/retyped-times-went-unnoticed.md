# A change of type moved times, and the subscriber was not told

**Found by** an independent tester (a model).

**How it showed.** After `timestamp` to `timestamptz` in a session in New York, old and new rows were five hours apart
on the subscriber.

**Cause.** Our test for a changed value read the old text as the new type, in the session's zone. That is the conversion
itself, so it always agreed.

**Fix.** Both values are printed as a stream prints them, and must read alike as the old type and as the new.

**Test.** `test_a_new_type_stops_it_if_values_change` in `tests/e2e/test_subscribed_tables.py`.
