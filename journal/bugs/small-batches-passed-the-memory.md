# Batches under 16 kB took a node to many times its memory

**Found by** an independent tester (a model).

**How it showed.** 2,000 sessions each sent 200 inserts in one message. The node passed 1,270 MB, where 410 are allowed.

**Cause.** A short text was parsed with no account, into up to 1.3 MB, and nothing asked for room afterwards.

**Fix.** [The rule for growth](../memory-of-crowds.md). All 2,000 now commit, with a peak of 349 MB.

**Test.** `test_memory_of_crowds.py::test_batches`, also for blocks and texts whose statements are known.
