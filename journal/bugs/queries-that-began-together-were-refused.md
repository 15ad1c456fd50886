# Queries that began together were refused, though each fitted

**Found by** `test_what_fits_by_itself_waits_or_spills[joins]` in `tests/e2e/test_memory_limit.py`.

**How it showed.** Of 200 joins started at once on a node of 256 MB, a few got 53200 in one run of about ten on a loaded
machine.

**Cause.** A debugging build showed all 199 waiting, 33 MB past the heap's limit. They and their helpers had grown
before they next asked. A small waiter could go on only up to a quarter of the budget and 8 MB past the limit, which is
31 MB, so nobody ran, and after 3 s the youngest were refused.

**Fix.** One small statement at a time may go on however much the waiters hold, and the next only once that one has
ended. So the overshoot grows by 8 MB at most. Counting an expected size for each costly statement as it begins was
considered, and would have made ordinary reports take turns sooner. The first attempt
named that statement even in an empty heap, where it lost its turn and then kept the others out; its own test showed that.

That left a second way, seen in about one burst of twenty: a statement that had begun, and held 37 kB, was turned away
because the heap was a quarter overfull. Stopping helpers sooner changed nothing, and nor did letting fewer begin: the
overshoot is one step of every statement that is running. Now only so many begin without a turn, one for each free
megabyte, and none that has begun is turned away for a crowd. Then 116 bursts had no refusal, and peaked at 334 MB of 351.

**Test.** `HeapQueue.SmallStatementsThatBeganTogetherAllFinishHoweverFarTheyOvershot`,
`NotAllOfACrowdBeginAtOnceThoughTheHeapIsEmpty`, `ACrowdTurnsAwayNewcomersButNotAStatementThatWasLetIn` with a fuller heap,
and that test, unchanged.

**Cost.** Beyond about 45 costly statements at once with 256 MB, or 85 with 1 GB, the next ones take turns. Not timed.
