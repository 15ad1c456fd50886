# An etcd or two disks that went back opened the cluster without saved commits

**Found by** an independent tester (a model). The manual had admitted two of the three forms as limits.

**How it showed.** etcd was restored while all nodes were down, or one old machine took its member of etcd back with it, or two
voters' disks went back while etcd was down. Each time the cluster opened by itself on an old log, and the nodes that had the
commits then erased them.

**Cause.** A starting node believed etcd, an election asked only the voters, and any follower whose log did not fit was told to copy.

**Fix.** Three guards. Each folder keeps the newest record that it has seen, in its `membership` file. An election without a trusted
majority first asks every other member for its record and its saved position. And a follower keeps saved log that the primary
lacks, unless the primary's history shows a later `baton recover`. A witness's position counts only if it is beyond every voter: used as
a fresher note, it would make a voter that had merely lagged look like a second lost disk.

**Test.** `test_going_back.py`, `lost_record_test.cpp` and `models/lost_record.pml`.

**Cost.** After a restart of all voters, an election waits 2 s if any member is down, and up to 30 s for one that is opening its log. Each
change of record syncs a small file; not measured. If every node that knows better is down or cut off, the old log still opens, but nothing is erased.
