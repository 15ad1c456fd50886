# Consumers of one large row escaped the memory limit together

**Found by** a developer (a model), who tried a limit that the journal admitted.

**How it showed.** With 256 MB, twelve consumers of one row of 20 MB took the node to 470 MB, where 346 are allowed. Through the SQL functions, some got 53200.

**Cause.** Each held three copies, and none asked for room.

**Fix.** A row's length comes first in the log. From 1 MB on, a consumer reads the rest only while the heap has room for all who are doing so, or if it is the only one.
The heap's own queue was set aside. It refuses what cannot fit, which would stop a stream for good, and a consumer that waited in it would lose its claim.

**Test.** `test_consumers_take_turns_at_a_large_row` in `tests/e2e/test_memory_at_once.py`.

**Still open** for the SQL functions, which in a crowd get 53200 or pass the limit ([what was seen](../limits-of-disks-and-memory.md#crowds-that-are-partly-refused)).

**Later.** A tester (a model) found that a stalled consumer held the others up again at each large row. Its turn now lapses for good, as `test_a_stalled_consumer_holds_up_another_only_once` shows.

**Cost.** A consumer that stops reading within such a row holds the next up for 10 s. After that one more may begin, since the first may be waiting for it. So many stalled consumers, or one row
that is too large for the node, can still pass the limit.
