# A slow disk kept the operator waiting

**Found by** an independent tester (a model).

**How it showed.** Among 4,000 readers of a saturated disk, a new or quiet session waited 30 s to be let in.

**Cause.** Its head start is 5 s, which passes nobody who has waited longer.

**Fix.** Once the head of a line has waited that long, every third turn goes to the latest new or quiet session. Serving those in
order would not do, since the whole crowd may be new. A request within 5 s of the last still counts as busy.

**Test.** `Admission.ANewSessionPassesACrowdThatHasWaitedLong`.
