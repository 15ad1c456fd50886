# With no room at all, one schema change stops every login and read

This is open.

**Found by** a developer (a model), while testing [the reserve](large-write-drained-the-reserve.md).

**How it showed.** Another program kept a standalone node's disk wholly full while a client repeated `COMMENT`s of 100 kB. New logins
timed out, and so did `SELECT 1` in an open session, until there was room. The manual [says](../../docs/cluster.md#a-full-disk) that reads go on.
The large `ROLLBACK` of the first sighting is not needed.

**Cause.** A full disk refuses writes to tables, but not these schema changes. The log then reaches a new segment, and its writer
waits for room, for the segment or for `log/control.new`. A schema change that commits now is in memory, and is not saved. Every login and statement takes its
roles and rights from the newest catalog (`catalog::Session::newest_catalog`), and nothing unsaved may be shown, so they all wait for that commit.

**Fix.** None. Three ways were weighed, and none was built. Checking rights against the saved catalog changes when a `REVOKE` takes hold,
in every statement. Refusing schema changes other than drops makes it rarer, but a drop can be the commit that waits. A larger reserve only puts it off.

**Test.** `tests/known_issues/test_no_room_at_all.py`: `test_clients_log_in_while_a_schema_change_waits_for_room`, which is expected to fail.

**Cost.** The node answers nobody until it has room, and then carries on by itself. Only a standalone node was tried.
