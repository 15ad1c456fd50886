# Transaction IDs went back after a new record at version 5

**Found by** an independent tester (a model).

**How it showed.** A cluster at version 5 lost etcd, and `baton recover` opened it. A restore of an earlier backup then gave IDs that were 6 to 19 days of the calendar lower. Every clock was right.

**Cause.** A jump stopped at the calendar only if etcd's record had a mark, which version 5 lacks. So it followed the new record's random step of epochs.

**Fix.** In a new record's first epoch, [the lead stands in for the mark](../ids-behind-the-calendar.md#version-5). Nothing new is stored. Other recoveries at version 5 still go by eras, for the reason given there.

**Test.** `tests/cluster/test_ids_and_the_calendar.py`, and `ANewRecordWithNoMarkStopsAtTheCalendarUnlessKnownIdsAreAhead` in `tests/txn/id_jumps_test.cpp`.

**Cost.** If known IDs are ahead of the calendar, the jump is longer by an era for each earlier epoch.
