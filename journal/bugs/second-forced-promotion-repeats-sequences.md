# A second forced promotion repeated sequence values

**Found by** a tester, with real clusters.

**How it showed.** West was forced while east was cut off and still writing. East stood down, west was lost before east had its copy, and east was forced.
It gave west's `serial` values again, and `promote` printed a time later than west's lost commits.

**Cause.** The margin of a loss grows with the time since the last surviving commit, so that it covers an earlier loss. Here that commit was later than the earlier loss.

**Fix.** A forced promotion puts its epoch and the time of its last commit in the record, and the partner learns them as it stands down.
A loss whose log lacks that epoch counts from that time, and passes it on. Counting two losses would not do, since the first one's margin depends on its time.
Transaction IDs and positions go by epochs and the calendar, and were right.

**Test.** `test_a_second_forced_promotion_skips_all_that_the_first_gave_out` in `tests/cluster/test_standby.py`.
