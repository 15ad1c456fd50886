# A large transition table gave other rows' bytes

**Found by** an independent tester (a model).

**How it showed.** A trigger archived 10,000 deleted rows, and 3,059 had another row's text.

**Cause.** The scan of a computed table kept pointers to a batch of rows, and a transition table's pointed into a block
that the next one read from its file overwrote.

**Fix.** The scan copies each row's bytes as it is given them, so no source has to keep them alive.

**Test.** `tests/sql/cases/routines/row_by_row.case`.
