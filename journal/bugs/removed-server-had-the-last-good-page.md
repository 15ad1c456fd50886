# Status let the operator discard the last good copy of a page

**Found by** an independent tester (a model).

**How it showed.** A server was stopped for removal. Its shards were rebuilt from a server with bad sectors, with holes,
and `UNPROTECTED` went.

**Cause.** The planner knew of holes, but the counts for status, for zones and for a server that empties its folder did
not. A lost page that was no hole was in no report.

**Fix.** All of those count only whole copies, and a lost page is reported as a hole is.

**Test.** `ACopyWithAHoleIsNoProtection` in `tests/paging/placement_test.cpp`.

**Cost.** A page that is damaged everywhere keeps the cluster unprotected until its table is dropped.
