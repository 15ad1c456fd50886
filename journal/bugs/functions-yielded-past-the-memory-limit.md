# Functions that yielded took a node past its memory limit

**Found by** `test_what_may_not_fit_is_refused[values]` in `tests/e2e/test_memory_limit.py`.

**How it showed.** With 2,000 sessions that each computed values of 500 kB on a node of 256 MB, the peak was 381, 395
and 402 MB in three runs, against the 400 allowed. CI had just refused a commit for one end-to-end test, whose name its
output had lost and whose logs were deleted by mistake. This is the only test that then failed in repeated runs, so it
is the likely one.

**Cause.** `repeat` had learnt to yield. A value under 1 MB is counted against the limit only once it is finished, so
every session could begin one and let the next in. Any other function that yields could do the same. Besides that, a
connection raised the heap's limit by 16 kB, though its stack takes 20 of the 28 kB that it may cost, and each worker
kept freed blocks that no limit counts.

**Fix.** Inside a function or a conversion, `yield_point()` first asks for room if the heap is tight. A connection
raises the limit by 8 kB, and no freed big block is kept while the heap is tight. Those two were the first guess, from a
profile that missed the burst; with them alone the peak was 379, 408 and 442 MB. With all three, nine runs gave 349 to
354. CI now ends by naming the tests that failed.

**Test.** That test, unchanged, and `HeapQueue.AFunctionThatHasBegunAResultAsksForRoomBeforeItLetsOthersRun`, which
fails every time without the fix.

**Cost.** Statements have 8 kB less for each open connection: 80 MB less beside 10,000. Speed was not measured; the rest
acts only while statements take turns.
