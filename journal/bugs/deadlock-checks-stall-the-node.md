# Deadlock checks stalled the node

**Found by** an independent tester (a model).

**How it showed.** With 9,000 sessions queued behind one waiter, other tables' locking reads nearly stopped.

**Cause.** Each that waited only for its place locked every shard once a second, and walked the queue.

**Fix.** A queue leads only to its lock's holders. If none of those waits, there is no search. Otherwise queues are walked only if
the holders' waits lead back to that lock.

**Test.** `LongQueue.ADeadlockCheckDoesNotWalkIt`.
