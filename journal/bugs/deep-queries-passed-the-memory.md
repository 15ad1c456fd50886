# A crowd of deep queries passed the memory

**Found by** an independent tester (a model).

**How it showed.** 1,500 queries of 200 chained CTEs took up to 456 MB, where 393 are allowed. Most were refused.

**Cause.** Each had its parsed text and part of its plan before it first asked.

**Fix.** [The rule for growth](../memory-of-crowds.md). They now wait and succeed.

**Test.** `test_memory_of_crowds.py::test_deep_queries_that_hold_their_stacks`.
