# A waiting change stopped all writers

**Found by** an independent tester (a model).

**How it showed.** A change that waited for one partition's idle writer stopped the writers of every partition.

**Cause.** It kept the parent's lock while it waited for the next.

**Fix.** In part. It gives the locks of a partition's ancestors back while it waits. A wait for a table that a foreign key links,
or for a table's own partitions, still keeps the first lock: by then the statement has done work that it would have to repeat.

**Test.** `tests/e2e/test_bounded_waits.py`. What is left is in `tests/known_issues/test_waits.py`.
