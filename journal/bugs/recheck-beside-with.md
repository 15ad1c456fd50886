# A waiting UPDATE or MERGE beside a data-changing WITH ended the node

**Found by** an independent tester (a model).

**How it showed.** After a lock wait, the row's newer version took a CASE branch that read a WITH for the
first time. If the WITH deleted that row, a `CHECK` ended the process. If it updated the row, a stale copy was
written back.

**Cause.** The re-check assumed that a locked row cannot change, but the statement itself could change it.

**Fix.** That of [the upsert](upsert-beside-with.md). UPDATE and DELETE pass over the row, and MERGE gets
21000, as in PostgreSQL. RETURNING asks before it reads the old row's large values.

**Test.** `tests/sql/cases/write/two_changes_of_a_row.case`.

**Cost.** As for the upsert.
