# An incremental backup built on another history

**Found by** a model, reading the code. The test puts a second history into a node's log, since no running machine can be put back here.

**How it showed.** A standalone node was put back with its memory, and went on in the same epoch. Once its log at the last backup's end had been
recycled, an incremental backup shared that backup's pages. Its restore had rows of the lost history in place of the node's own.

**Cause.** `is_prefix_of` took an unknown checksum for agreement. The checksum was also unknown where log was kept only by a hold, since the
mark at the start of that segment had been forgotten.

**Fix.** Whatever builds on a copied log needs the checksums to be known and equal, or starts afresh. A node pins the checksum at the end of each backup that it gives,
so that [it outlives the log](../proof-before-erasing.md). A hold keeps its segment from the start.

A page server's log is now compared with the backup's as soon as that server has sent its share, and not hours later at the end. If even then the log there is gone,
only the epochs are compared: failing would end the backups of any cluster with one lagging page server.

**Test.** `tests/cluster/test_histories_out_of_reach.py`, and `OneIsKnownWhereTheLogIsOnlyHeld` in `tests/log/checksums_test.cpp`.

**Cost.** A backup from another node than the last is full if that node no longer has the log at the last one's end. So is the first after an upgrade from 0.5.0.
