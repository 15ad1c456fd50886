# Idle sessions kept the stack of their deepest statement

**Found by** an independent tester (a model).

**How it showed.** After one deeply nested statement, each of 500 idle sessions kept 600 kB that nothing counted.

**Cause.** A fiber's stack takes memory as it is touched, and was given back only when the fiber ended.

**Fix.** Whenever a fiber waits or yields, it looks at the page 32 kB below its frame. If that has been written, it returns
everything from there down. Doing so only when idle would have left out sessions that wait for a lock, or for their turn.

**Test.** `test_idle_sessions_do_not_keep_the_stack_of_a_deep_statement` in `tests/e2e/test_kept_memory.py`.

**Cost.** Each switch of fibers compares one page with zeros, and a deep statement faults its stack in again. Not measured.
