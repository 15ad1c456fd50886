# A handled timeout dropped rows of a result

**Found by** an independent tester (a model).

**How it showed.** A function raised a notice for each of 3,000 bills, under `EXCEPTION WHEN OTHERS`, while the voters paused. The
statement succeeded with 1,890 rows.

**Cause.** A timeout in the wait to send replies withdraws them, trusting that the statement ends. The handler caught it.

**Fix.** `HeldReplies` keeps that error until the statement has failed, and throws it again at any handler, reply or commit. So
other code that sets errors aside cannot hide it either.

**Test.** `NoHandlerCatchesTheErrorThatWithdrewReplies` in `tests/pgwire/replies_of_bodies_test.cpp`.
