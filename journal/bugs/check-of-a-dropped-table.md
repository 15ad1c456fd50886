# A table that had been dropped could not be checked in an old snapshot

An index's function runs as the table's owner, who was looked up in the newest catalog. For a dropped table that gave no role, and so 42501.

The owner now comes from the statement's own catalog in that case, by the same rule for partitions. The test's index stores `current_user`, so it also shows who that is.
