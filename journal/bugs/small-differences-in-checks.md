# Cursors outlived their transaction

**Found by** an independent tester (a model).

**How it showed.** Those that a held cursor's function opened during `COMMIT` stayed open.

**Cause.** One pass both ran the held cursors and closed the others.

**Fix.** A second pass closes the new ones. Three other small differences in checks are still open.

**Test.** `tests/sql/cases/routines/signatures_and_cursors.case`.
