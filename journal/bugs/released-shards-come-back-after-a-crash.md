# Shards that a page server had let go came back after a crash

**Found by** an independent tester (a model).

**How it showed.** It kept 33 MB after the only table was dropped.

**Cause.** The list of shards is written at once, and their erasure only with the next checkpoint.

**Fix.** A start erases the pages of shards that are not in the list.

**Test.** `Holdings.AStartErasesTheShardsThatWereLetGoBeforeACrash`.

**Cost.** A page server's start goes once over its maps in memory.
