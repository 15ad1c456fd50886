# A subscriber kept values that ALTER TABLE had changed

**Found by** an independent tester (a model).

**How it showed.** After `USING balance * 100`, it had some balances in cents and some in whole units.

**Cause.** A rewrite logged nothing for streams.

**Fix.** A conversion that changes any value is logged, and a Baton subscriber stops there. Streaming the rows as updates was set
aside: whoever then ran the same migration on the subscriber would convert them twice. Other consumers have no way to be told, and
get what PostgreSQL gives them.

**Test.** `test_values_that_alter_table_has_changed_stop_it` in `tests/e2e/test_following.py`.

**Cost.** It needs cluster version 5. Retyping a published column prints each value twice, until one differs.
