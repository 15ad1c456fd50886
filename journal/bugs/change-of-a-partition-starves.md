# A change of a partition starved

**Found by** an independent tester (a model), in the fix for [a waiting change](waiting-change-stops-all-writers.md). No release had it.

**How it showed.** While a partition and its table both had overlapping slow writers, `CREATE INDEX` or `TRUNCATE` on the partition
never ended, and `lock_timeout` did not fire.

**Cause.** It got one lock, waited 20 ms for the other, gave the first back and began with the other, without end. Each wait had a
fresh `lock_timeout`.

**Fix.** It always takes the locks from the top down. If one is busy, it gives back the others, outwaits that table's writers and
starts again. After as many tries as there are tables it keeps what it gets. One `lock_timeout` covers all the tries.

Letting the 20 ms grow was considered and dropped: the change would hold the partition while it waited for the table, and could
deadlock with a writer on its way down. A first attempt only limited the swaps. It passed the tests, but by the code had that same
risk for 20 ms.

A publication of several tables could still starve, since no order of unrelated tables is safe to insist on. [A later
fix](waiting-change-stops-all-writers.md) lets the patience grow after all, which became safe once a change gave way in a deadlock.

**Test.** `tests/e2e/test_bounded_waits.py`.
