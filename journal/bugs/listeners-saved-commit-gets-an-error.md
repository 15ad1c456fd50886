# A listener's saved commit was answered with FATAL

**Found by** an independent tester (a model).

**How it showed.** A session was ended as its commit was saved, with more notifications waiting than its socket took. It got 57P01
and no ReadyForQuery.

**Cause.** Notifications go between the commit and ReadyForQuery, and sending them can wait, and so throw.

**Fix.** Whatever ends the session there is sent after ReadyForQuery. Sending the notifications afterwards was rejected: clients
look for them as soon as a query returns.

**Test.** `AListenerIsToldOfItsCommitBeforeItsSessionEnds` in `tests/pgwire/replies_of_bodies_test.cpp`.
