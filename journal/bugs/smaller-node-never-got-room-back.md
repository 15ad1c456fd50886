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

## Two more ways in which a page server stayed full

Once leaves were stored packed, the page server's case failed every time. The first guess was that the test's hexadecimal rows
now compressed, or that log kept for absent members made the copy look too large. Printing each inventory showed otherwise.
Rows that do not compress would have made the test pass, and hidden both faults, so its workload is unchanged.

| Load | Its log's end, and the cluster's | Voters' log in a copy | Why it stayed full |
|---|---|---|---|
| 34 inserts, as in the test | 354 and 354 MB | 0 MB | It had all the log, and only lacked room to replay it. It waited for a server that was *further on*, and an idle cluster has none |
| 50 | 431 and 517 MB | 96 MB | It did not |
| 70 | 415 and 722 MB | 310 MB | The voters' checkpoints waited for this very server, so a copy did not fit in its 317 MB |

**Fixes.** For a fresh start, a server that is level counts. Being further on keeps two servers from counting on each other, which
the demand for two sound holders already rules out. And the placement stops counting the shards of a server that is stuck on a full
disk, while two others hold them with no hole. The voters then commit their checkpoints, and the copy is small. The first fix alone mends
the first row, and the second the last.

**Test.** The same case, and `Placing.NoCheckpointWaitsForAServerStuckOnAFullDiskWhileTwoOthersHaveItsShards`.

**Cost.** Such a server's log is kept only as any member's is. If that is gone by the time that it is given room, it copies its shards again.
