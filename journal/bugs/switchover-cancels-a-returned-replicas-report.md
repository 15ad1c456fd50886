# A switchover cancelled a report on a replica that had just come back

**Found by** an independent tester (a model).

**How it showed.** A replica returned after its lease had lapsed, and began a report. Within a second came a switchover, and the replica was silent for 2 s. The report got 40001.

**Cause.** A new primary keeps nothing for the replicas that the last one called lapsed. That list reached the voters up to a second late, while the old primary confirmed the replica's new lease at once.

**Fix.** Voters return the list in their beacons. The primary confirms nothing to a replica that is on its own list or on that of a voter which is following it, so the replica takes no client until a successor would keep its rows.

**Test.** `AReplicaThatReturnsIsPromisedNothingUntilEveryVoterKnows`, and `Opening.AReplicaThatASuccessorWouldNotKnowOfTakesNoClients`.

**Cost.** Such a replica, or a new one whose copy took over a second, opens a few tenths of a second later. Not measured.
