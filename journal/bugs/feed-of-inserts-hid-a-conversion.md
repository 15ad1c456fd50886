# A publication of inserts alone hid a converted column

**Found by** an independent tester (a model).

**How it showed.** Old rows in cents and new ones in units, under `following`.

**Cause.** The notices of a rewrite and of a column's name were sent only if updates were published.

**Fix.** They are sent if any kind of change is.

**Test.** `test_a_feed_of_inserts_tells_of_converted_values`, in `tests/e2e/test_proven_tables.py`.
