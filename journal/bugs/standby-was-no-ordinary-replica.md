# A standby's nodes did less than other replicas

**Found by** an independent tester (a model), with real clusters.

**How it showed.** After a switch, a voter that had been away for seconds copied the database, and a report on a sound replica got 40001. A full node of a standby never took a smaller copy.

**Cause.** Each rule asked the region's own primary, and a standby has none. Its voters kept no log for others, and kept the last primary's list of lapsed replicas.

**Fix.** Its voters ask the other region's primary how much log it keeps. The list is dropped when the turn changes. A sound voter that follows stands for the primary when a copy is sized.

**Test.** `test_one_that_is_out_of_room_takes_a_smaller_copy` in `tests/cluster/test_standby_alone.py`, `test_a_voter_that_was_away_catches_up_from_the_log` in `tests/cluster/test_planned_switch.py`, and `TheNextPrimaryHereGivesUpNoReplicaForWhatTheLastOneSaid` in `tests/cluster/regions_test.cpp`.

**Cost.** A standby's voters keep as much log as the primary.
