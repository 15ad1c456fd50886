# A held reply's timeout counted the client's pause, and missed a Flush

**Found by** an independent tester (a model).

**How it showed.** On a healthy cluster, a client that paused in a pipeline before its Sync got 57014 for a statement
that had long ended. A reply that was asked for with Flush ignored `statement_timeout`.

**Cause.** The wait got what was left of the limit since the statement began, and only Sync started the timer.

**Fix.** The wait gets the whole limit, at Flush too. A Describe that is sent alone, and a SET of the timeout itself,
still obey only a cancel, or the primary's stepping down.

**Test.** `Confirmation.ATimeoutEndsTheWaitAtAFlush` and `TheClientsOwnPauseDoesNotCountTowardsTheTimeout`.

**Cost.** A statement and the wait for its reply can together take twice the limit.
