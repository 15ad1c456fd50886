# One session's timeout voided the page that others waited for

**Found by** an independent tester (a model).

**How it showed.** With lenders 0.25 s away and some sessions that timed out after 0.1 s, no session ever got the page.

**Cause.** All who want a page share one arrival, and any waiter's error voided it.

**Fix.** Only the loan's own error does. When the last waiter has left, replay or the tending thread brings the page in.

**Cost.** Such arrivals take up to half of the places for reading ahead.

**Test.** `OneLeaf.StillArrivesAfterAWaiterHasTimedOut` and `EntersThePoolThoughNobodyWaitsAnyLonger`.
