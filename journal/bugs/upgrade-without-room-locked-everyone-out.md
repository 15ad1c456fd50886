# An upgrade that ran out of room kept every login out

**Found by** an independent tester (a model).

**How it showed.** On a half-full disk, or under a low `temp_file_limit`, the first start failed and tried again for ever.
Nobody could log in to make room, and the earlier release no longer opened the folder. A login could also get the error of
an attempt that was long over, as when page servers started late.

**Cause.** Logins waited until every table was done, and only errors that came from the rows let a step be given up.

**Fix.** A step that lacks room, or meets a page that is damaged or away, is undone and marked as postponed in the shape. Such
an index is emptied, which gives room back, and no query uses it. Reading such a column, or needing such a unique key, gets
55000, so nothing stale answers or lets a duplicate in. The primary tries again beside its sessions. A build stops before the
disk counts as full, since a full primary hands over and its successor would do the same. Most upgrades now need no room: an
index is built again, and a table copied for its key, only if a scan shows that an entry changes. A login gets only the error of
an attempt that began after it came.

Estimating the room beforehand was rejected, because page servers and a recycled log make any estimate wrong.

**Test.** `tests/formats/test_upgrade_without_room.py`, and `tests/pgwire/upgrade_gate_test.cpp` for the old error.

**Cost.** A table's shape may end with its marks, in format 3. An index that does change is scanned once more. While a unique
key waits, its table takes no inserts. Not measured.
