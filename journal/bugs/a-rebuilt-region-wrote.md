# A rebuilt region took writes beside the promoted one

East was destroyed and west was forced. East was then started from its unchanged settings, with empty disks and an empty etcd. It founded a new, empty cluster, and clients that listed both regions wrote to either.

Only east's record had named its partner. But west goes on reading east's etcd, and founding waits 3 s for objections. So a region in charge that finds no record there now writes the `objector` key, as `west/`.
Only nodes whose settings make them west's standby may found a cluster past that. A node that has data puts its own objection in its place, so `baton recover` is needed as before.
`tests/cluster/test_rebuilt_region.py` shows it. The objection is not in the model or the simulation.

**No program can refuse if west cannot reach the new etcd.** East then has the same settings, disks and messages as at its very first start, when it had to open.

**What is still open** is that such a region goes on once west can reach it. West could tell by the cluster's id, and stop it. `tests/known_issues/test_region_rebuilt_apart.py` has that.
