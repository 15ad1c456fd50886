# A held reply to anything but a query still ignored cancels and timeouts

**Found by** the expected-failure test that the [fix for queries](held-reply-ignores-cancel.md) left behind.

**How it showed.** With the replicas paused, `SELECT ... FOR UPDATE; SET ...` waited for another session's commit whatever
`lock_timeout` said. So did an error that depended on that commit, and any `SET` or `SHOW` that waited for a voter's confirmation.

**Cause.** Only replies to queries could be withdrawn in favour of an error.

**Fix.** Replies can be withdrawn for every statement that failing undoes, and for errors. Before one that it does not undo,
such as PREPARE, SAVEPOINT or ROLLBACK, the session first waits for what is held. A commit of changes does not, since it waits anyway.
Two siblings went with it. A cursor whose rows were withdrawn went on after them, and is now closed. And the `ROLLBACK` that a client
sends after such an error waited for the same commit, though it shows nothing of it.

**Test.** The tests from `TimeoutsEndTheWaitOfWithheldRepliesOfAnyKind` on in `tests/pgwire/unsaved_test.cpp`, and
`ATimeoutEndsTheWaitOfAnyStatement` in `tests/pgwire/confirmation_test.cpp`.

**Cost.** A pipeline that reads and then sets a savepoint, or prepares a named statement, waits there for a confirmation or
for an unsaved commit, with its locks held. Not measured.
