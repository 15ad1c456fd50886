# A restore ran a partition key as the superuser

**Found by** an independent tester (a model).

**How it showed.** The function in a partition key made its owner a superuser.

**Cause.** The partition was still the restorer's when it was attached. Also, `COPY` became the owner only if the table itself had checks or
used objects, which misses a parent's key.

**Fix.** Partitions have their owners from the start, and a restore's `COPY` always runs as the owner. That covers what an owner adds to the
table during the load.

**Test.** `tests/e2e/test_unfinished_restores.py`.
