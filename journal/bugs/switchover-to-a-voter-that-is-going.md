# A switchover chose a voter that was stopping, or had just died

**Found by** an independent tester (a model). No release had the first.

**How it showed.** A voter in its last checkpoint opened for writes, and a failover followed. Within half a second of a voter's
death, `baton switchover` stopped commits and then failed, though the other voter was well.

**Cause.** The heir was chosen once, by its last beacon, which did not say that its sender was stopping.

**Fix.** The beacon says so, and an heir must also be taking log. Until the new record is proposed, a switchover whose heir
goes turns to the other voter, or is called off if the operator named that one. Among equal logs an election prefers a voter that
stays, and voters that are all stopping hold none.

A better first choice was not enough, since the protocol's facts can be 150 ms old.

**Test.** `tests/cluster/test_choice_of_heir.py`, and the five from `ASwitchoverPassesOverAVoterThatIsStopping` on in
`tests/cluster/protocol_test.cpp`.

**Cost.** A stopping voter with the better log is still elected, since it may have the only copy of a commit.
