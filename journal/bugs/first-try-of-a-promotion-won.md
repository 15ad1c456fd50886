# The first try of a forced promotion gave up all that came after it

**Found by** an independent tester (a model), with real clusters. No release had this.

**How it showed.** A forced promotion was interrupted after its election, and finished without the elected node. When that node came back for a later `--force` or `recover`, the region opened from its log.

**Cause.** [The rule for given-up logs](given-up-log-won-by-its-epoch.md) took the lowest loss after the promotion for the true one, to guard against a chance match. Every later try then looked given up.

**Fix.** Any try counts, and tries go by their epochs. A region in charge passes over none of its own nodes. And no log is passed over if one that lacks the promotion is in the last primary's run of epochs.

**Test.** `GivenUpLogs` in `tests/cluster/regions_test.cpp`.

**Cost.** A given-up log that is by chance within 100 epochs of the promotion, or of the last primary, still goes by its epoch. Only the turn in the log itself would end that.
