# Consumers took and kept memory outside the limit

**Found by** an independent tester (a model).

**How it showed.** Each idle consumer kept twice its largest row, and a wide DELETE took 180 MB to stream.

**Cause.** Buffers were cleared and not freed, and a buffered transaction was turned into messages all at once.

**Fix.** The reader stops once 256 kB of messages wait, in the middle of a commit too, and large buffers are freed once
they are sent.

**Test.** `test_consumers_give_a_large_row_s_memory_back` in `tests/e2e/test_slots.py`.

**Cost.** None. While a large row is being sent there are still up to three copies of it.
