# A new record forgot a page server that was away

**Found by** an independent tester (a model).

**How it showed.** No log was kept for it after etcd had lost its data, so the loss of the other copy later lost every
table.

**Cause.** Only etcd had the placement.

**Fix.** Each folder's `membership` has it too, in a field that 0.4.0 ignores, and a missing placement is
[mended](restored-etcd-hides-newer-page-servers.md) as an old one is. Query replicas were
[remembered later](new-record-forgot-an-absent-replica.md).

**Test.** `test_a_new_record_remembers_a_server_that_is_away` in `tests/cluster/test_lost_placement.py`.
