# The slower the disk, the later the handover

**Found by** an independent tester (a model).

**How it showed.** With syncs of 1.5 to 4.5 s, a primary handed over after 13 to 18 s, and not 6.

**Cause.** Each finished sync counted as one slow second, however long it had taken.

**Fix.** It counts for as long as it took.

**Test.** `SyncsOfSecondsCountForAsLongAsTheyTake` in `tests/cluster/slow_primary_test.cpp`.
