# A cancelled slot function took effect

**Found by** an independent tester (a model).

**How it showed.** With a cancel a few milliseconds after the call, about one in seven calls that advance or drop a slot
got 57014 though the slot had changed.

**Cause.** A cancel that came after the change stayed pending, and the executor or the commit threw it. The reply could
also be withdrawn, and a session that ended then got a FATAL error.

**Fix.** From the change on, cancels and timeouts are put off until the statement ends, for at most three seconds, so
that one that does more can still be stopped. The reply is never withdrawn, and a session that ends before it is sent
gets no message. A creation that is cancelled as a replica sends its last request now frees its name at once.

**Test.** The tests on slots in `tests/pgwire/untold_effects_test.cpp`, and the last in
`tests/stream/slot_claim_test.cpp`.

**Cost.** A statement that changes a slot and then goes on is cancelled up to three seconds late. That has
[since](cancelled-setval-takes-effect.md) become one.
