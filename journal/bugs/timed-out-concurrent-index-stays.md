# A concurrent build that timed out left an invalid index

**Found by** an independent tester (a model).

**How it showed.** After 55P03 the index stayed, went on refusing duplicates, and made IF NOT EXISTS report
success.

**Cause.** Dropping it needs the table's lock, and the writer that failed the build failed that too. A cancel
at the last commit also left the index.

**Fix.** The drop tries again until it has the lock, and the last commit is inside the part that it covers.
Dropping without the lock was set aside: an open writer could later undo its entries in a tree that has been
freed.

**Test.** `tests/sql/ddl/interleavings_test.cpp`, `AConcurrentBuildThatTimesOutWaitsToDropItsIndex`.

**Cost.** The error comes only once that writer has ended. Meanwhile only `pg_terminate_backend` stops the
statement.
