# A move filled the log's disk of a replica that stores no pages

**Found by** an independent tester (a model), who tried to break the first fix.

**How it showed.** With a slow slot, it logged 268 MB to a replica with 100 MB free.

**Cause.** A replica reported only the room for its pages.

**Fix.** It reports its log's device too.

**Test.** The end of `RetentionTest.ADiskThatStoresNoPagesSetsNoLimit`.
