# A stalled slot filled the log's device

**Found by** an independent tester (a model).

**How it showed.** With `log_dir` on 600 MB, `safe_wal_size` was 18 GB, and every write got 53100 until the slot was dropped. Two testers found it.

**Cause.** The limit came from the data folder's device. A peer reported its data device's capacity, whose twentieth is the limit's floor.

**Fix.** `io/devices.h` says which device holds what. Log is fitted to the log's device, and a replica also reports its smaller device's capacity. A page server's report has no such field yet.

**Test.** `test_a_slot_may_keep_only_what_fits_there`. The replica's part has no test.

**Cost.** None.
