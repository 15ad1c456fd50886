# A table replaced between making a slot and subscribing went unnoticed

**Found by** an independent tester (a model).

**How it showed.** With `create_slot = false, copy_data = false`, the subscriber kept the rows of a dropped table.

**Cause.** Changes from before the tables were listed were not judged. That is right after a copy, but without one they
are applied.

**Fix.** A source that comes from a listing alone gives way to what the first applied change shows. If no change
precedes the replacement, nothing tells which table the subscriber was loaded from.

**Rejected.** Moving the source's `since` back. `trace` would then take the old table's changes for a stranger's, and
drop them.

**Test.** `test_a_replacement_before_subscribing_is_noticed` in `tests/e2e/test_subscribed_tables.py`.
