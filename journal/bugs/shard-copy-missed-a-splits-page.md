# A shard's copy missed the new page of a split

**Found by** an independent tester (a model), by reading.

**How it showed.** Only in a test that parks replay. The server then held the shard, with a blank page in place of a leaf.

**Cause.** Replay passed over a split's new page, whose shard it did not keep yet, and stalled before the map of pages,
which it leaves until last if that alone is not cached. A copy began just then, and borrowed the map from a server that
was behind. So neither replay nor the copy took the page.

**Fix.** Once the shards are kept, the copy waits for replay to pass all that was saved by then.

**Test.** `tests/paging/shard_copy_test.cpp`. Its first form passed without the fix. It had nothing cached, so replay
met the map before the new page.
