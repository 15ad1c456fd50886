# No metric showed that the log's device was full

**Found by** an independent tester (a model).

**How it showed.** Writes got 53100 while `baton_disk_free_bytes` was 32 GB.

**Cause.** It measured the data folder.

**Fix.** It gives the fuller device's room, from the same function that refuses writes.

**Test.** `test_the_metric_of_free_room_shows_it`.

**Cost.** None.
