# Dropping a plain index deadlocked with writers

**Found by** an independent tester (a model).

**How it showed.** A transaction updated a child and then its parent. A `DROP INDEX` on the parent in between ended in 40P01, as did
`ALTER COLUMN TYPE` and `ALTER DOMAIN`.

**Cause.** The drop locked each child before it looked whether that child's key used the index. The others took their tables in an
order of their own.

**Fix.** The drop looks first. A change that holds one table and waits for another now checks for a deadlock every 10 ms, and other
waiters leave such a cycle to it. It is undone, and takes that table first in its next try. Checking sooner than the writers was not
enough by itself, since a writer's periodic check can fall at any moment.

**Test.** `tests/e2e/test_changes_give_way.py`.

**Cost.** If writers keep taking the tables in both orders, the change gets 40P01 after 100 tries.
