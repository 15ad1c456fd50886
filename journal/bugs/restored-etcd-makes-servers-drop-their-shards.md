# A restored etcd made page servers erase their shards

**Found by** an independent tester (a model).

**How it showed.** etcd went back to a moment when shards were being let go, and a new server enrolled. Both old servers
erased the same 16 shards.

**Cause.** An old placement was known only by etcd's revision, which any write renews, and a server let go whatever a
placement called spare.

**Fix.** Placements are compared by their own version, and an old one is
[mended](restored-etcd-hides-newer-page-servers.md) before it is used. Whatever it says, a server lets a shard go only
while it sees the full number of whole copies on servers that are meant to keep them.

**Test.** `test_no_placement_makes_the_last_copies_go` in `tests/cluster/test_lost_placement.py`.
