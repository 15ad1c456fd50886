# A replica in a third zone never got its zone's vote

**Found by** an independent tester (a model).

**How it showed.** It had moved below another zone's relay during a short break. When its zone lost its voter and its
root, the voters stayed in two zones.

**Cause.** Only replicas that the primary feeds are candidates, and one with a working parent never asks for another
place.

**Fix.** A replica that may vote is only a guest of another zone's relay, so it asks again whenever it is level. Telling
it to move would have needed a new message.

**Test.** `AReplicaThatCannotReachItsZonesRootTakesThatPlaceOnceItIsFree` in `tests/replication/relay_tree_test.cpp`.

**Cost.** While it cannot reach its own zone's root, it keeps reconnecting, and lags by that much.
