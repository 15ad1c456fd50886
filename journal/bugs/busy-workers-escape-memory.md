# Many workers took a small node past its memory bound

**Found by** an independent tester (a model).

**How it showed.** 64 workers took a node of 64 MB to 165 MB.

**Cause.** Each busy thread has buffers, and free pages in the allocator, that the heap's limit does not see. A small node sets nothing aside for them.

**Fix.** A node runs at most one worker for each 4 MB of `memory`. Refusing to start would have stopped nodes that work today.

**Test.** `test_each_workers_memory_is_counted` in `tests/e2e/test_what_sessions_keep.py`.
