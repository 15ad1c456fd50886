# A test of partial rollbacks ran out of time under ThreadSanitizer

**Found by** `test_nothing_remains_of_a_rollback_that_followed_partial_ones`.

**How it showed.** It took 84 to 103 s of its 120, and more on a loaded machine.

**Wrong guess:** that a client starved. All five had made 16 to 20 commits when the slowest had 16. One statement, of 1,000 upserts
that each met their second unique key, took 2.2 to 3.7 s, and 0.1 s with no sanitizer.

**Cause.** A rollback to a savepoint undid every version of the transaction after the savepoint's, also those that an earlier
rollback had undone. That does no harm, but a loop of small rollbacks went over a whole page of versions each time.

**Fix.** `UndoList` remembers the ranges that it has undone in its last page.

**Test.** `PartialRollbackTest.DoesNotGoOverWhatAnEarlierOneUndid`, which counted 40,400 undos for 400 changes.

**Cost.** None.
