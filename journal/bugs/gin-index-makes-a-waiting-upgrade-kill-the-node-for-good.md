# A GIN index made the upgrade end the node

**Found by** an independent tester (a model).

**How it showed.** A table with a GIN index on an expression had to be copied, and the node ended at each start.

**Cause.** The comparison of entries took a row to have at most one. Also, an error that a user's function raised failed the whole upgrade.

**Fix.** It visits all of a row's entries. A function's error counts as one about the data.

**Test.** `test_what_the_last_upgrade_missed_is_mended` in `tests/formats/test_upgrade.py`.
