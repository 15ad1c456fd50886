# A late page server had young snapshots ended

**Found by** an independent tester (a model), who tried to break the first fix.

**How it showed.** The limit rightly ended one snapshot for a page server that got the log 15 s late, and 10 s later the next.

**Cause.** Room that cleanup had given up counted as free for a fixed time.

**Fix.** That time starts once every counted peer has replayed the cleanup.

**Test.** `RetentionTest.RoomThatALatePeerHasYetToGetBackCountsAsFree`.
