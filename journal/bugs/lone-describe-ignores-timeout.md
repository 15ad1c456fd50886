# A lone Describe, and a SET of the timeout, waited without limit

**Found by** an independent tester (a model).

**How it showed.** With the voters paused, both waited past `statement_timeout`.

**Cause.** An exchange began with its replies marked as final, and only steps that run a statement changed that. A
statement that changed the timeout was given none, so that a very short one could be lifted.

**Fix.** Every exchange begins with replies that can be withdrawn. The SET waits under the old limit, raised to a
second.

**Test.** `ATimeoutEndsTheWaitOfALoneDescribe` and the test after it, in `tests/pgwire/confirmation_test.cpp`.

**Cost.** None known. Not measured.
