# Memory that statements had freed took a node past its limit

**Found by** `test_what_fits_by_itself_waits_or_spills[sorts]` in `tests/e2e/test_memory_limit.py`, which failed once in
many runs.

**How it showed.** Under 2,000 sorts a node with 256 MB reached 406 MB, where 400 is promised. When the sorts were sent
faster it did so every time, with 402 to 420 MB.

**Cause.** Samples showed the peak at the end of the run, with 40 MB of the heap in use and 160 MB resident. mimalloc
returned free pages at once only while statements took turns. Otherwise it waits a little, each further free prolongs
the wait, and a thread that sleeps never ends it. So 32 workers each kept all that they had ever touched. The change
under test at the time, which limited cached plans, was wrongly suspected.

**Fix.** Free pages also go back at once whenever the kernel's own count of the process, with the part of the cache that
is not yet touched, is above `memory`. A thread looks after each 64 kB that it frees, and the count is read at most once
a millisecond. The faster sorts now peak at 371 to 375 MB.

**Test.** `test_what_was_freed_does_not_settle_in_the_room_of_the_cache` in `tests/e2e/test_kept_memory.py`.

**Cost.** More page faults for reports on a node that is at its `memory`. Not measured.
