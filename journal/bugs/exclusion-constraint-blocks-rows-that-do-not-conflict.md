# An exclusion constraint blocked rows that did not conflict

**Found by** an independent tester (a model).

**How it showed.** Two bookings for different months deadlocked. With no `=` part, one open writer stopped all others.

**Cause.** A writer locked its whole prefix until it ended.

**Fix.** The prefix is locked only while one entry is checked and inserted. The check sees the entries that open transactions have
added or removed, reads their ranges from their keys, and waits for the writer of one that overlaps.

Two simpler ways fail on paper. Looking only at the two neighbours misses a long range that an open transaction has replaced by short ones,
and that its rollback brings back. Inserting first and checking afterwards lets two bookings of one room deadlock.

**Test.** `tests/e2e/test_exclusion_waits.py`.

**Cost.** A check passes over the entries just before its own that other open transactions have changed. Behind an open load of
100,000 that took 50 ms a row, so past 1,000 it waits for their writer, as it did before.
