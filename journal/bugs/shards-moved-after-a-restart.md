# After a restart, page servers copied shards that others still had

**Found by** [running 3 TB](../three-terabytes.md) on nineteen page servers.

**How it showed.** After a restart of every node, a failover and the loss of one server with 7 shards, 39 were being copied. The disks went from 87% to 96% full, and no copy ended.

**Cause.** A server whose replay has not moved for 10 s counts as stuck, and its shards are given to others. After 14 s without a primary that can be true of all. They then come back one by one,
so the first are told to take everything. Evening out the shares prefers a server that has the shard, but stops as soon as the shares are even, with many on the wrong servers.
The nodes did not log the placement, so this order of events is inferred. A unit test with it made 69 copies.

**Fix.** Each plan is also made a second time, from what the servers hold, and that one is taken if it makes fewer copies. This covers any return of a server, whatever made it late.
The count can only fall, so plans do not alternate. On the running cluster, the 39 became 8 as soon as a primary with the fix took over.

**Test.** `Placing.ServersThatAreAllLateAndReturnOneByOneCopyNothing`.
