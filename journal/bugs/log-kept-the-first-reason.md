# A node's log gave only its first trouble with etcd

**Found by** repeating the tests of a rebuilt region under load: three rounds of five failed.

**How it showed.** A node that started just before its etcd logged "does not answer", and never that the cluster could not be founded. `baton status` had the true reason.

**Cause.** It logged only the changes between working and not working.

**Fix.** It logs each different reason, up to 16, until etcd works again.

**Test.** `test_a_node_logs_each_new_reason` in `tests/cluster/test_rebuilt_region.py`.
