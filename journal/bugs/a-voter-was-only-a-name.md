# The old process of a replaced voter still counted

**Found by** an independent tester (a model), by freezing a machine, replacing it as the runbook says, and thawing it.

**How it showed.** If the old process could not read etcd, it renewed a deposed primary's lease and acknowledged its commits, so
there were two primaries. With etcd down, it acknowledged commits that the next failover lost.

**Cause.** Beacons, leases and streams were keyed by name. The only fence was that the old process ended itself on reading etcd.

**Fix.** Each process takes a serial for its name in etcd, by compare-and-swap. `Peers::admit`, which every call from a node passes,
refuses an older serial, and hangs up on it when a newer one is learnt. Beacons carry the voters' serials with the record, so
a candidate knows of every change of holder from before its epoch, even if it cannot reach etcd. etcd's revisions were
the first idea for the order, but they start again when it loses its data. The first model let a candidate that had lost
its own name win with the other two votes, and Spin showed that this loses a commit, so such a process never counts as fenced.

**Test.** `test_replaced_machine.py`, the simulation's `NorDoesAReplacedMachineThatGoesOnRunning` with its twin that plants the old
behaviour, and two broken variants of `models/election.pml`.

**Cost.** The messages between nodes change. A start writes one more small file.
