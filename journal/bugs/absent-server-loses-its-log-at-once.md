# An absent page server lost its log at once

**Found by** an independent tester (a model).

**How it showed.** After a restart of the whole cluster, a server that was 10 s late was struck off. When the other copy
failed, every table was lost.

**Cause.** A primary that had never heard from it judged it 4 GiB behind, by a position that was written only when
shards moved.

**Fix.** The placement is renewed for every 256 MiB that a server advances, and that much is allowed for. Since 0.4.0's
placements are older, an unheard server is also taken to reach the oldest log that has been kept.

**Test.** `AnOldPositionInThePlacementCostsAnAbsentServerNoLog` in `tests/paging/placement_test.cpp`.

**Cost.** One write to etcd, and one to each node's `membership`, for every 256 MiB of log.
