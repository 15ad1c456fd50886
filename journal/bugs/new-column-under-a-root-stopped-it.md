# A new column stopped a subscription that went by a partitioned root

**Found by** an independent tester (a model).

**How it showed.** The same `ADD COLUMN` on both sides gave 55000 for good. 0.4.0 went on.

**Cause.** Our message about a column's name was sent for the root and again for each partition, all under the root's
OID. The second looked like a replacement.

**Fix.** Only the table whose name is used sends it.

**Test.** `test_the_same_change_to_a_root_on_both_sides_stops_nothing` in `tests/e2e/test_subscribed_tables.py`.
