# A row's queue stopped for good, with no holder

**Found by** an independent tester (a model).

**How it showed.** Payments to one account stopped within seconds. No session blocked the first waiter, and no deadlock
was reported.

**Cause.** The search for waiters to grant stopped early, on the ground that those who already hold a weaker lock stand
at the head. A waiter that lost its offer was put before them.

**Fix.** The queue's order is now the only priority. `Lock::enqueue` is the one way in, and it moves whoever blocks the
new waiter before it, so the search has no exceptions left.

**Test.** `AWaiterThatLostItsOfferHidesNobody` in `tests/txn/lock_queue_test.cpp`.

**Cost.** None of its own.
