# A look at the sessions passed the memory

**Found by** an independent tester (a model).

**How it showed.** With 4,500 holders of one row and 4,500 waiters, a query of `pg_stat_activity` took the node from 495 to 967 MB.

**Cause.** The list of waits had every holder for every waiter, twice. `pg_blocking_pids` made the whole list at each call.

**Fix.** A lock's holders are listed once, and `pg_blocking_pids` looks up one session.

**Test.** `test_many_open_transactions.py::test_a_look_at_many_waiters_for_many_holders`.
