# A primary could lend an excerpt without an insert that was in the log

**Found by** an independent tester (a model), by reading. It was then shown with a schedule point, and not on separate processes.

**Cause.** An insert into a leaf that is not read is logged first, and put beside the leaf a moment later. A load waits for that, but a dump's read past the pool did not.
A borrower that had replayed the insert could so get an excerpt without it, and keep a stripe of that beyond the commit.

**Fix.** Such a read leaves a reserved leaf to the pool. It costs nothing.

**Test.** `UnreadInsertTest.NoLeafPassesThePoolByWithoutOneThatIsLogged`.
