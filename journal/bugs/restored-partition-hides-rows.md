# A restored partition hid its rows

**Found by** an independent tester (a model).

**How it showed.** A partition key's function went by the time zone, and the restore ran under another. The restore warned and kept
each row where it was. A query by the key then found none of them.

**Cause.** `rows_belong` skipped its check for a restore and recorded nothing, so the planner went on pruning. Four other users of the
key trusted it too: scans in the order of the bounds, a subscriber's search for a row, foreign keys, and unique keys, which each
partition enforces alone.

**Fix.** An unchecked attachment marks each table above it whose key may disagree (`sql/ddl/stray_rows.h`). Readers then visit every
partition. A writer of a unique key, or a foreign key's lookup, gets 55000. `REINDEX TABLE` checks the rows and clears the mark.

| Option | Why not |
|---|---|
| Never prune by a key that calls a function | It needs no mark, but every honest function would pay, and keys of plain columns would stay open |
| Move the rows in the restore | A function that raises names no place, a row may fit no partition, and two moved rows may clash |
| Look for a new unique key in all partitions | It needs its own locking against moves and rollbacks. Only keys of plain columns can be unique, and no release is known to have dumped such a stray row |
| A new field for the mark | The key is stored as an index, whose `readable` says just this and was always true |

Release 0.5.0 would ignore the mark, so below cluster version 6 the restore stops, and carries on once the version is raised.

**Test.** `tests/e2e/test_restored_partitions.py`, from `test_queries_find_a_row_that_its_key_now_puts_elsewhere` on.

**Cost.** A marked table is read whole. A key that calls a function is marked without being asked, even if the attachment had failed for
another reason.
