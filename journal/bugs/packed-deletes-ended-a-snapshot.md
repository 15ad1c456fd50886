# Deleting rows that compress ended a snapshot with room left

**Found by** an independent tester (a model).

**How it showed.** A delete of 750 MB of rows ended the snapshot that was kept to undo it. The disk never had under 526 MB of 900 free.

**Cause.** What is kept plus what is free was capped at the disk's size, but the first counts before compression.

**Fix.** Only log has that cap.

**Test.** `RetentionTest.PagesThatCompressMayComeToMoreThanTheDisk`.
