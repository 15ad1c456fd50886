# A busy page could not be borrowed while either node was behind

**Found by** an independent tester (a model).

**How it showed.** With a lag of one second and a writer on one page, a query on a borrowing replica got neither an answer nor an error, and a rebuild gained no shard.

**Cause.** Past 4 MB of queued records the loan was given up and asked for again. Each try lasted one lag, and had time limits of its own.

**Fix.** Records that the copy has are not queued. For a lender that is behind, the queue may grow to a share of the heap, and then replay waits for that lender while it moves.
Tries that overflow all the same end in 58030, 60 s after the first. [The options](../loans-that-always-arrive.md#a-busy-page).

**Cost.** In that case the borrower's replay falls as far behind as its lender is, until the page has come.

**Test.** `OneLeaf.IsBorrowedOnceHoweverFar…`, for each side, and `HoldsUpNoReplayForALenderThatIsStuck`.
