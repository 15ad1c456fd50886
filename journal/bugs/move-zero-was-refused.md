# MOVE 0 was refused as a step backward

**Found by** a comparison with PostgreSQL 15, run by a model.

**How it showed.** Without `SCROLL`, `MOVE 0` got 55000 once a row had been fetched, and so did `FETCH 0` after the last.

**Cause.** Any count of zero was taken for a fetch of the current row again.

**Fix.** `MOVE 0` only says whether the cursor is on a row. `FETCH 0` is refused only on one.

**Test.** `tests/sql/cases/session/cursors_that_stay.case`, which PostgreSQL passes too.

**Cost.** None.
