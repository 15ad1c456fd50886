# A long parse could not be stopped

**Found by** an independent tester (a model).

**How it showed.** While a long text was parsed, neither a timeout, a cancel nor the node's stepping down ended its session.
Sixty-four such texts took every thread that makes blocking calls.

**Cause.** PostgreSQL's grammar cannot yield, so it ran as a blocking call, and those are not interruptible.

**Fix.** Parses have threads of their own. An interrupt takes a waiting one off their queue, and tells a running one to stop.
The linker puts a function between the grammar and its scanner, which then reports the end of the text. Whatever comes of that
is thrown away, and the interrupt is raised. Leaving the parse to run on unwatched was rejected, since it would keep its thread and memory.

**Test.** `tests/e2e/test_long_parses.py` and `tests/runtime/stoppable_test.cpp`.

**Cost.** One more call for each token, not measured. A single token, such as a long string, is still scanned to its end.
