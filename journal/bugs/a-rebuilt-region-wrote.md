# A rebuilt region took writes beside the promoted one

East was destroyed and west was forced. East was then started from its unchanged settings, with empty disks and an empty etcd. It founded a new, empty cluster, and clients that listed both regions wrote to either.

**Cause.** Only east's record had named its partner.

**Fix.** West goes on reading east's etcd, so it acts there, once the two have been paired.

- If it finds no record, it writes the `objector` key, as `west/`. Founding waits 3 s for that. Only nodes whose settings make them west's standby may found a cluster past it.
  A node that has data puts its own objection in its place, so `baton recover` is needed as before.
- If it finds a record that has never had a partner, it swaps in one that makes east its standby. East's nodes then keep their commits, as any old region's do.

The first fix had only the objection, and only from a region in charge. So a region that was founded out of west's reach wrote for good. And one that was rebuilt before anyone had forced west opened empty beside a standby that had the data.

Comparing the cluster's id was the first plan. It needs a new field, and misses a region that is put back to before it was paired. But a region that forgot its standby at turn 0 had the same record as a new one, so forgetting now leaves an epoch in it.

**No program can refuse while west cannot reach the new etcd.** East then has the same settings, disks and messages as at its very first start, when it had to open.

**Test.** `tests/cluster/test_rebuilt_region.py`, and `models/rebuilt_region.pml`.
