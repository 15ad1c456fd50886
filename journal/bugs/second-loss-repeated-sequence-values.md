# A second loss gave the same sequence values as the first

**Found by** an independent tester (a model).

**How it showed.** After `baton recover`, payments got 1000000034 and on. A restore to a point before that recovery, or
a second recovery from a voter that had missed the first, gave exactly those values again.

**Cause.** A counter skipped by a fixed amount for each loss in the surviving log, so two histories that parted at one
row skipped alike.

**Fix.** The record of a loss holds the time since the last surviving commit, and the skip grows with it, so the later
history starts beyond the earlier. Going by the epoch, as IDs and positions do, was rejected: a restore's epoch is
random, and a sixteenth for each epoch would use up an `int` sequence. It stays a margin. A `bigint` sequence allows for
a million values a second between the two losses, a new `serial` for 1,500 at first and 390 after a day, and a
`smallserial` for almost none. It trusts the clocks not to go back between the two.

**Test.** `test_a_second_restore_repeats_no_sequence_value_of_the_first`.

**Cost.** Larger gaps after a restore to a point long ago: at most an eighth of what a sequence has left.
