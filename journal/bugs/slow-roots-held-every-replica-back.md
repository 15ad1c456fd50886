# Four slow borrowing replicas kept a fifth from ever opening

**Found by** an independent tester (a model).

**Cause.** Roots that lagged kept all four places, and a lagging parent was preferred to a guest's seat at a node that had the log.

**Fix.** A replica that has not itself lagged as a root takes the place of one that does. The mark keeps slow replicas from displacing each other for ever, and goes once the replica is level.
A borrowing replica takes a guest's seat before a lagging parent. Full copies have the first rule too.

**Cost.** The primary feeds one more root until the lagging one next reports.

**Test.** `PlacingBorrowers.RootsThatAllLagHoldNoOtherBack`.
