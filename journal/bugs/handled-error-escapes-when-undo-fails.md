# A handled error reached the client when its block could not be undone

**Found by** an independent tester (a model).

**How it showed.** With the page servers away, a block that handles `unique_violation` ended with 23505, which clients take for
work that is already done.

**Cause.** When the undo failed, the interpreter threw the error that it had caught.

**Fix.** It throws the reason that the undo failed.

**Test.** `ABlockThatCannotBeUndoneReportsWhy` in `tests/pgwire/replies_of_bodies_test.cpp`.
