# A node with a smaller disk never got room back

**Found by** an independent tester (a model).

**How it showed.** A load filled a replica, voter or page server that had less room than the others. `DROP TABLE` gave them their room back, and that node stayed full for good.

**Cause.** Only the drop's record could free room there, and replay had no room to reach it. If the node still reported, its old snapshot also kept the table on the others.

**Fix.** A node that has been out of room for 60 s holds no versions. While it is out of room it asks the voters what they hold, and gives its folder up if a copy would be much smaller and would fit.
Two other voters that have room must have all its log on their disks, so two full voters never count on each other. A page server's shards must be [on two others](full-server-erased-the-last-good-page.md). A copy that has itself run out of room is begun
again in the same way.

A store cannot close while its writes wait for room. So the folder is first marked as a partial copy, and such writes are then dropped until it is empty. Ending the process instead was set aside, since
`baton up` starts none again. So was deleting log to make room: there may be too little of it.

A node that restarts with no room for the log that it missed takes the same way out. Until then it refuses clients, as any node that has not caught up must.

**Test.** `tests/cluster/test_smaller_disk.py`, `fresh_start_test.cpp`, and `Relaying.AStalledReplicaHoldsNoVersionsWhileADiskIsFull`.

**Cost.** That node's sessions end with 40001, and it answers nothing while it copies. A copy from a relay whose checkpoint is old may not fit, and is tried again every few seconds until it does. One idle thread on each node, one
more field in a standing, and one more kind of call.
