# Questions that were answered long ago clogged a slower page server

**Found by** an independent tester (a model), on separate machines.

**How it showed.** One server had 32,000 questions waiting for minutes, and the replicas' heaps filled. When its partner was away, reads took 30 s or got 58030.

**Cause.** A late question went to the second copy whatever that one's queue was, and nothing took it back. A lender that had stopped reading also stopped reporting, so its line was dropped.

**Fix.** The first answer withdraws the other question, and so does the asker's leaving. The lender then refuses it without a read. That is protocol 7.
Beside any release, a copy with 64 such questions uncleared gets no duplicates unless the first copy has stopped, and one with 8,192 gets nothing.
A lender reports while it reads nothing, and a lost line starts a loan's 5 s from its last report.

The other proposal was to hedge only to a copy that should be quicker than the first. That would have broken the manual's limit of 100 ms, and bounds nothing once both are slow.

**Cost.** One short message for each hedge. It was not timed.

**Test.** `Fetching.AQuestionIsWithdrawnOnceAnotherCopyHasAnswered`, `ACopyThatClearsNothingGetsNoEndlessQueue`, `Lending.AWithdrawnQuestionIsNotTakenToTheDisk` and `ItStillReportsWhileItLeavesQuestionsUnread`.
