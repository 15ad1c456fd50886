# `LOCK TABLE` on a view left its tables unlocked

**Found by** an independent tester (a model).

**How it showed.** Two withdrawals, one guarded by a lock on a view of the balance and one by a lock on its table, took
the balance below zero. `CREATE TABLE AS` also read past an ACCESS EXCLUSIVE lock.

**Cause.** Only the named relation was locked. `CREATE TABLE AS` runs its query by itself, without the wait that other
readers make.

**Fix.** The lock goes on through views to every table, with the rights of each view's owner, as in PostgreSQL. The
readers' wait is one function that both use.

**Test.** `tests/sql/cases/session/lock_table.case`.

**Cost.** None.
