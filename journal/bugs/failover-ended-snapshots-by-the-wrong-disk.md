# With page servers, a failover ended every old snapshot

**Found by** an independent tester (a model).

**How it showed.** Snapshots kept 416 MB on page servers with 60 GB free. The primary was killed, and its successor ended them all at a "limit of 284 MB". Pausing the page servers did the same.

**Cause.** Until a page server had reported, the primary's own disk stood in for theirs, though it stores no version.

**Fix.** Only disks that store pages, and whose room is known, set a limit. With none, only `retention` does, and chores wait.

**Test.** `RetentionTest.ADiskThatStoresNoPagesSetsNoLimit`.

**Set aside.** Keeping each server's last report. The limit is what is kept plus what is free, so with a stale figure for the second it only moves away as the first grows.
