# A replica that had just been copied could not prove its history

**Found by** an independent tester (a model), before any release.

**How it showed.** A replica joined by a copy and was stopped. After a switchover the cluster recycled its log. It then set all of its data aside,
or on a disk over half full waited for good.

**Cause.** A copy's log began at the checkpoint, in the middle of a segment. The last mark that the new primary had was at that segment's start, and the stretch between was only in the replica's pages.
Only the old primary had pinned a later one.

**Fix.** A copy's log begins at its segment's first mark, which every node keeps. Backups are unchanged. A replica that fell out of reach under 0.5.0 [still cannot be proved](../proof-before-erasing.md#the-rule).

**Test.** The last two in `tests/cluster/test_histories_out_of_reach.py`.

**Cost.** A copy takes up to 16 MB more log.
