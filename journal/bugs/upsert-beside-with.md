# An upsert beside a data-changing WITH corrupted its row

**Found by** an independent tester (a model).

**How it showed.** `ON CONFLICT DO UPDATE SET x = (SELECT ... FROM w)`, where `w` updated the same row,
committed a stale copy of it. An index then disagreed with the table, a unique value could be taken twice, and
a large value was lost.

**Cause.** The upsert locked and read the row, and then evaluated its SET list, which was what first ran the
WITH. It wrote with `Basis::kNewest`, which does not look for the statement's own changes, and ignored the
outcome.

**Fix.** `TableWriter::update` and `erase` give `kSelfModified` with either basis, before they read the old
row, and their outcome cannot be ignored. The WITH's change stays, as in PostgreSQL. Running every such WITH
first would also close the gap, but it would change which part wins in statements that work today.

**Test.** `tests/sql/cases/write/two_changes_of_a_row.case`.

**Cost.** One more lookup for each upserted or re-checked row, only in a statement with two writers of a table
or of a parent and its child. Not measured.
