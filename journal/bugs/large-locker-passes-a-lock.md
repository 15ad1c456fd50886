# A large locker was handed rows that another had locked

**Found by** an independent tester (a model).

**How it showed.** A transaction with 200,000 locks got 16 of an open writer's rows from SKIP LOCKED, and that writer's
rolled-back money stayed.

**Cause.** A third session had entered the large locker as a holder of those rows, on a false match of its filter. A
request for a lock that one already holds was granted without a look at other holders.

**Fix.** Three rules each close it: a stamp counts whatever the lock table says, a holder's repeated request waits if
another holds the lock against it, and bulk locks are exact.

**Test.** `ALargeLockerGetsPastNoWriter` in `tests/txn/bulk_lock_test.cpp`.

**Cost.** None of its own.
