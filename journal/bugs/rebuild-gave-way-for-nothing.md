# A rebuild gave way to commits that it was not slowing

**Found by** [the run at 3 TB](../three-terabytes.md), in which no shard was finished in six minutes. That the pace was the cause is inferred, and [a busy page](busy-page-never-arrived.md) may have been another.

**Cause.** While commits suffer without a break, the pace stays at its floor of 400 pages a second, which is days for a server of that size.

**Fix.** After each 20 s of that, the rate doubles, up to sixteen times. Each round starts with 2 s at the floor, and one second without suffering ends it all.

**Cost.** An overloaded disk gets up to 6,400 more pages a second to read, until the shards have their copies. It has not been run at size.

**Test.** `Impatience.GrowsOnlyWhileGivingWayDoesNotHelp`.
