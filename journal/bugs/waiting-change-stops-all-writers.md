# A waiting change stopped all writers

**Found by** an independent tester (a model).

**How it showed.** A change that waited for one partition's idle writer stopped the writers of every partition.

**Cause.** It kept the parent's lock while it waited for the next.

**Fix.** The whole statement is undone when it would wait long for one table while it holds another. It outwaits that table's
writers with no lock, and runs again. Every exclusive lock on a relation goes through `CourteousLocker`, so this covers foreign keys, a
table's own partitions, domains and lists of tables. It waits at least as long as its work has taken, since that is done again. A table
that is busy twice gets a patience that fits its writers, which also ended the starving of a publication of several tables.

A first fix gave back only the locks of a partition's ancestors. Keeping the outwaited table's lock for the next try was rejected,
since a rewrite of a child would then stop the writers of its parent.

A tester (a model) broke the first version twice. One `lock_timeout` for all tries ran out among writers that were each far quicker, so
each wait now has its own, and the growing patience reaches it. And a migration's later statement let in writers who then waited for
its earlier locks, which deadlocked. So such a statement keeps its locks, and still has the bug: see `tests/known_issues/test_waits.py`.
It does give way if the transaction holds only tables that it has made, since no writer can wait for those.

**Cost.** A statement can run more than once, and so skip values of a sequence that a new default calls. One that has called a routine
keeps its locks, because queued triggers and settings are not undone with the rows.

**Test.** `tests/e2e/test_changes_give_way.py` and `test_bounded_waits.py`.
