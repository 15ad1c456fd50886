# Deep stacks escaped the memory limit

**Found by** a developer (a model), who tried a limit that the journal admitted.

**How it showed.** With 256 MB, 400 sessions that slept 200 calls deep took the node to 450 MB, where 357 are allowed. So did 600 that slept under 200 CTEs.

**Cause.** Only the heap was measured, and a fiber's stack can reach 1.9 MB.

**Fix.** Past its first 32 kB a stack counts as heap, whenever its fiber waits or asks for room. While tasks take turns, an operator that is so deep asks for room too.

Counting the stacks only in the total was tried first. It bounded the recursion, but the CTEs took 467 MB: they hold almost no heap, so they were never held up.

**What is left.** The CTEs then took 378 MB in one of 20 runs, where 362 are allowed. With each depth rounded up, 20 more took 326 to 356. That is too close to call fixed. With 420 sessions
it was 317 to 352 of 357, and 422 before the fix. So no load is sure to pass or sure to fail, and plans have no test. What holds the rest was not found.

**Test.** The first in `tests/e2e/test_memory_at_once.py`.

**Cost.** Such crowds now wait, and some get 53200. A comparison at each switch of fibers, which was not measured.
A tester (a model) found that an older bug then showed two calls sooner: [a lock's holder queued for memory behind its own waiters](holder-waits-for-memory.md).
