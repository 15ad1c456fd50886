# A pool's prepared statements escaped the memory limit

**Found by** an independent tester (a model).

**How it showed.** 200 connections with 250 prepared reports each took a node of 256 MB to 720 MB.

**Cause.** A session's first 512 statements were never refused, and each kept a plan that the shared cache had dropped.

**Fix.** Unless the heap has plenty, a named statement sleeps after each use. It keeps its text and what its client was told, and is
parsed and planned again, or found in the shared cache. What it keeps is counted by `heap::Kept`, as is all else that a session piles up.

**Ruled out.** Refusing from the first statement whenever the heap is tight would fail drivers for what running queries hold, and would
refuse an ordinary pool that used to work. So a refusal needs sessions to keep a quarter of the heap, and this one over 16 kB.
Measuring each fiber's allocations over its life would need no counting by hand, but fibers also allocate catalogs and buffers that others free.

**Cost.** Statements that went idle while there was plenty keep their plans, and later ones are planned at each run if the cache lacks them.

**Test.** `test_a_pools_prepared_statements_fit_and_run_again` in `tests/e2e/test_what_sessions_keep.py`.
