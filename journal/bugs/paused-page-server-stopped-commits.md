# One paused page server stopped all commits for 2 s

**Found by** an independent tester (a model), on separate machines.

**Cause.** It fed the server that had the other copy of some shards. That one waited 2 s before it moved, so neither could lend a page that had changed.

**Fix.** A page server leaves its relay once a question has waited 150 ms for log, and none has come.

Giving each shard's copies independent parents was set aside. With three servers and two copies every pair shares a shard, so all would have to be roots, and the primary's network is what limits a load.

**Cost.** Commits that need such a page still wait about 0.2 s. A relay that is only that slow loses its child, which costs a new connection.

**Test.** `test_a_server_leaves_a_paused_relay_as_soon_as_its_pages_are_wanted`.
