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

**Test.** `HeapQueue.SmallStatementsThatBeganTogetherAllFinishHoweverFarTheyOvershot`, and that test, unchanged.

**Cost.** None expected; not measured.
