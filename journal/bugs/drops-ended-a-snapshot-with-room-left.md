# Drops ended a snapshot while the disk had room

**Found by** an independent tester (a model).

**How it showed.** The ninth of twelve drops ended a snapshot, with no warning. The disk had twice its reserve free throughout.

**Cause.** Dropped tables counted against the limit, but not in what the limit is made from, nor in the warning.

**Fix.** All three read [one account](../one-account-of-snapshots.md).

**Test.** `RetentionTest.DropsTakeNoRoomAndSoEndNoSnapshot`.
