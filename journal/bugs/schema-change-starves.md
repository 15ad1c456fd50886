# A schema change starved behind slow writers

**Found by** an independent tester (a model).

**How it showed.** Beside four sessions that repeated 2 s transactions, ALTER TABLE never got its lock.

**Cause.** The change stands aside for holders that outlast its turn, and a turn stopped growing at 1 s.

**Fix.** From the second time that it has stood aside, its turn is twice as long as those holders took. Only lifting the
cap was rejected on paper: ten doublings, each after a wait for slow writers, take over 20 s.

**Test.** `SlowWritersTest.ATableLockGetsItsTurn` in `tests/txn/lock_queue_test.cpp`.

**Cost.** Where slow writers keep coming, new writers wait for as long as one of those takes, as in PostgreSQL.
