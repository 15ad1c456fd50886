# A test of queued changes failed about once in a hundred loaded runs

**Found by** `Queues.LightlyChangedPagesAreEvictedWithoutBeingWritten`.

**How it showed.** 108 to 262 pages were written, where fewer than 100 may be. The counters showed no merge, and that the
test's own thread had done the writing.

**Cause.** Queues grow only into spare frames. While the sweeper gets no CPU there are none, and a page is written whole
instead, as is meant. The test assumed that the sweeper keeps up.

**Wrong guesses.** The merger, and a slow sync of the log.

**Fix.** The test waits for spare frames before each change. Its changes and its bound are the same.
