# After `baton recover`, `WAIT FOR LSN` succeeded for a lost commit

**Found by** an independent tester (a model).

**How it showed.** The cluster was recovered from a deposed primary's disk. Its successor had acknowledged a payment at a position
inside that disk's unsaved tail. A wait for it succeeded, and the next read lacked it.

**Cause.** The jump in positions began at the end of the recovered log, but the two histories had parted before that.

**Fix.** If any epoch may lie between the log's last and the new one, the jump begins at the log's known saved position, which the
epoch's record then carries. Cutting the tail instead could lose acknowledged commits, since a restarted node knows its saved
position only to about a second.

**Test.** `tests/log/numbering_test.cpp`.

**Cost.** After such a recovery, the positions of surviving commits from that last second are refused too. The epoch's record can
be 8 bytes longer.
