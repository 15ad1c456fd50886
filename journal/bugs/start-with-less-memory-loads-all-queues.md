# A start with less memory loaded all its old queues

**Found by** an independent tester (a model).

**How it showed.** A node that went from 2 GB to 48 MB took 176 MB with no client. On a machine that really was smaller, every start would be killed.

**Cause.** A start forced every journal into memory, from the heap once the pool had lent its share.

**Fix.** A slice loads only the queues that fit. Before the store opens, the rest are loaded 8 MB at a time and written into their pages. The journal stays as it is meanwhile,
and the maps are committed every 2,048 pages, so a crash keeps the progress and files hardly grow. Leaving this to the merger would have let replay and readers meet pages without their queues.

**Test.** `tests/e2e/test_start_with_less_memory.py`. As an expected failure it had been wrong: `baton up` put the old `memory` back. It now also kills the node while it merges, and compares sums.

**Cost.** Such a start rewrites most pages that had a queue before it takes clients. Not measured on a large folder. On a full disk the rest is still loaded, past the limit.
