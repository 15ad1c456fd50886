# A replica that was away over a switchover had to replace its data

**Found by** an independent tester (a model).

**How it showed.** After 7 s away and 220 MB of log, it copied everything, and its reports ended.

**Cause.** Only the primary kept log for absent replicas. The other voters kept 128 MB.

**Fix.** The primary's beacons say where its log begins, and the voters keep theirs from there, unless their disk is full.

**Test.** `VotersKeepAsMuchLogAsThePrimaryUntilOneHasTakenOver`.

**Cost.** Voters use as much disk for log as the primary does.
