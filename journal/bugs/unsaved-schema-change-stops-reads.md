# With no room at all, one schema change stopped every login and read

**Found by** a developer (a model), while testing [the reserve](large-write-drained-the-reserve.md).

**How it showed.** Another program kept a standalone node's disk wholly full while a client repeated `COMMENT`s of 100 kB. New logins
timed out, and so did `SELECT 1` in an open session, until there was room. The manual [says](../../docs/cluster.md#a-full-disk) that reads go on.
The large `ROLLBACK` of the first sighting is not needed.

**Cause.** A full disk refuses writes to tables, but not these schema changes. The log then reaches a new segment, and its writer
waits for room, for the segment or for `log/control.new`. A schema change that commits now is in memory, and is not saved. Every login and statement takes its
roles and rights from the newest catalog (`catalog::Session::newest_catalog`), and nothing unsaved may be shown, so they all wait for that commit.

**Fix.** On a full disk, a schema change's commit is appended only once the log's writer is in the file that it will lie in. Near a file's end, records that change
nothing go first, so that they wait and not the commit. After 2 s with no room it is rolled back with 53100. Three other ways were weighed. Checking rights against the saved catalog changes when a `REVOKE` takes hold,
in every statement. Refusing schema changes other than drops makes it rarer, but a drop can be the commit that waits. A larger reserve only puts it off.

**Test.** `tests/cluster/test_schema_change_without_room.py`.

**Cost.** Up to 64 KiB of log, on a full disk. A commit can still wait if the last 64 MiB go, or others append 64 KiB, between the look and the append. Only a standalone node was tried.
