# Every node ended when etcd started empty and was then restored

**Found by** an independent tester (a model).

**How it showed.** Each node ended with "a newer node has taken the name", giving its own address.

**Cause.** Processes were ordered by the revision of their entry. Enrolling again in the empty etcd lowered that, and the backup's
entry for an earlier process then looked newer.

**Fix.** They are ordered by a serial, which a process keeps for life and its folder remembers.

**Test.** `test_nodes_outlive_an_etcd_that_starts_empty_and_is_then_restored`.

**Cost.** None.
