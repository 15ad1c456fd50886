# After a handled timeout, replies showed an unsaved commit

**Found by** an independent tester (a model).

**How it showed.** On a primary that was cut off, a procedure with a handler returned a balance that the failover undid.

**Cause.** Once replies are withdrawn the gate asks for nothing, since only the error is meant to follow. A handler let the
statement go on.

**Fix.** That of [the dropped rows](handled-timeout-drops-rows-of-a-result.md).

**Test.** `NoHandlerCatchesTheErrorThatWithdrewReplies` in `tests/pgwire/replies_of_bodies_test.cpp`.
