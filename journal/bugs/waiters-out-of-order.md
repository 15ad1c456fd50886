# Waiters for a row were served out of order

**Found by** an independent tester (a model).

**How it showed.** Twelve sessions that asked 30 ms apart got tickets 1, 4, 7, 10, 2 and so on.

**Cause.** On purpose, a hot row went first to waiters on the releasing thread ([hot-locks](../hot-locks.md)). The
manual promised order. A sibling turned up in the reading: a waiter that was woken by a partial rollback, and found its
row still taken, went to the end of the queue.

**Fix.** The preference is gone, and a waiter that has had its turn goes back to the head. A newcomer may still use a
row while the first waiter wakes, as in PostgreSQL.

**Test.** `WaitersOnSeveralWorkersAreServedInOrder` and `WaitersKeepTheirOrderThroughAPartialRollback` in
`tests/txn/lock_queue_test.cpp`.

**Cost.** Hot rows change hands more slowly: the preference had been worth about a fifth of the unthrottled Zipfian
rate. See [the round's cost](../cost-of-correctness.md).
