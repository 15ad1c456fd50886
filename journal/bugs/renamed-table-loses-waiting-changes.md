# A table that was renamed on both sides lost its waiting changes

**Found by** a search for other routes to [a replaced table](replaced-table-keeps-its-old-rows.md) (by a model).

**How it showed.** Both sides renamed a table and made a new one in its place, while the subscriber was behind. After a refresh
it said `following`, and the old table lacked its last rows.

**Cause.** Those changes had the old name. They were taken for the new table's, from before its copy, and left out.

**Fix.** A change from before the last refresh goes by the publisher's OID.

**Test.** `test_waiting_changes_follow_a_table_that_is_renamed_on_both_sides` in `tests/e2e/test_reused_names.py`.

**Cost.** It needs cluster version 5.
