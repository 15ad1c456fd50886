# A cancelled slot function on a replica left the slot in use

**Found by** an independent tester (a model).

**How it showed.** After a few of the calls that got 57014, other sessions got 55006 for five seconds.

**Cause.** The cancel stopped the release before it left the replica, and it was never sent again. The first guess, a
claim that is granted and then cancelled, cannot happen: a request that has left ignores cancels.

**Fix.** A cancelled release is followed by one with no progress, as only a creation did before. The releases at the end
of a claim or a statement, which report no error, are sent again and leave the cancel pending.

**Test.** The last two in `tests/stream/slot_claim_test.cpp`.

**Cost.** Such a cancel takes one more request to the primary. A second cancel can stop that, and the claim then lapses
after five seconds as before.
