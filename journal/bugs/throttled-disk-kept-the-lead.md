# A primary on a throttled disk never handed over

**Found by** an independent tester (a model), on separate machines.

**How it showed.** With its disk capped in requests a second, commits fell from 26,000 to 1,100 a second, and the status said nothing.

**Cause.** Only each second's quickest sync counted, and such a disk is quick just after each refill.

**Fix.** A second rule weighs each sync by its own length, and fires only while the disk carries under a third of its usual traffic.
The voters' beacons carry the same measure. Comparing it with their quickest syncs would have blamed the primary wherever all share one busy disk.
So the rule is silent beside a voter of an earlier release, and for a disk that was capped from the start of the term. A link behind a token bucket has no such rule.

**Cost.** A spin lock for each sync of the log.

**Test.** `SlowPrimary.HandsOverIfItsDiskIsQuickOnlyAfterEachRefill`, and the two beside it in which it stays.
