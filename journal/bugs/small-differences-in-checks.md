# Cursors outlived their transaction

**Found by** an independent tester (a model).

**How it showed.** Those that a held cursor's function opened during `COMMIT` stayed open.

**Cause.** One pass both ran the held cursors and closed the others.

**Fix.** A second pass closes the new ones.

The same report had [a temporary row that was met twice](temporary-row-met-twice.md), and two missing refusals. A table's column cannot have a
system column's name, except in a restore. A function in SQL cannot give text for another type. That was let through for the sake of untyped
literals, but PostgreSQL refuses those too.

**Test.** `tests/sql/cases/routines/signatures_and_cursors.case` and `tests/sql/cases/schema/lacking_or_refused.case`.
