# CREATE TABLE AS stored values in the wrong columns

**Found by** an independent tester (a model).

**How it showed.** Beside a change to its source's columns, a copy had two columns' values exchanged.

**Cause.** One snapshot gave the new table's columns and a later one its rows, which were inserted by
position.

**Fix.** The statement starts again unless the filling snapshot gives the same columns. Its functions also see
that snapshot's catalog now, as any query's do, where they saw the newest.

**Test.** `tests/sql/ddl/interleavings_test.cpp`, `ACopyOfATableHasTheColumnsOfTheSnapshotThatFillsIt`.

**Cost.** The query is bound once more.
