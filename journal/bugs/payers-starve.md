# Payments to a busy account starved under a foreign key

**Found by** an independent tester (a model).

**How it showed.** Of 24 sessions that inserted an entry and then updated its account, three made every payment.

**Cause.** The foreign key's lock made each payer a holder, and a holder went to the very head of the queue. So it was
last in, first out.

**Fix.** A holder goes only before the first waiter that its lock blocks, as in PostgreSQL, and otherwise to the end. A
newcomer may pass the queue only for an offer that conflicts with its own mode, so a stream of key-share locks cannot
starve FOR UPDATE.

**Test.** `PayersThatHoldTheKeyShareLockAreServedInOrder` in `tests/txn/lock_queue_test.cpp`.

**Cost.** A holder that must queue searches the queue once.
