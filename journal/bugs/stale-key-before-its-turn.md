# A stale key took duplicates before its table's turn

**Found by** the author of the upgrade, as a known issue.

**How it showed.** After `raise-version`, while the new primary compared an earlier table, a session inserted a second row for a unique generated value that 0.5.0 had left stale.

**Cause.** Only logins waited for the upgrade, and sessions outlive a switchover.

**Fix.** Until the primary has compared all tables, a write to one with such a key gets 40001. It does not wait, since it may hold a lock that the upgrade needs.

**Test.** `test_a_stale_key_takes_no_duplicate_before_its_turn` in `tests/cluster/test_version_4.py`.

Before the raise the key [still takes duplicates](../leaving-version-4.md#a-stale-key-before-the-raise), as under 0.5.0.
