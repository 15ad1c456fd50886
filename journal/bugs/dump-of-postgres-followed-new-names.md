# A dump of PostgreSQL lost a column, or read another table

**Found by** an independent tester (a model).

**How it showed.** A dump that began during a migration had NULL for the replaced column. One during which two
schemas swapped names had few of a table's rows. Both exited with 0.

**Cause.** PostgreSQL finds things by their newest names, whatever the snapshot. The dump compared only each
table's file and OID, once.

**Fix.** After locking, the snapshot's relations and columns are compared with what a second session sees.
Schemas and enum labels, which no lock covers, are compared again at the end, with their rows' versions, so a
rename that was undone shows too. An index or constraint that has vanished fails the dump as well. A check
around each part was set aside, since a swap and its undoing could fall between two checks.

**Test.** `test_a_name_that_has_moved_since_the_snapshot_fails_the_dump` and
`test_schemas_that_swap_names_while_rows_are_read_fail_the_dump`, in
tests/differential/test_dumping_postgresql.py.

**Cost.** One more connection, briefly. A GRANT on a dumped schema that changes nothing looks like an undone
rename, and fails the dump.
