# The first superuser's password could differ from node to node

**Found by** an independent tester (a model).

**How it showed.** The password was changed in two nodes' settings of three. After a switchover to the third, the old password worked on the primary and the new one did not.

**Cause.** Each node checked logins against its own file.

**Fix.** The cluster has one password: the one that was last changed in any node's file. A folder remembers what its settings said, so a node knows an edit from a file that is merely
old. The verifier goes to the others through etcd, which they read anyway, encrypted and signed with the cluster's secret, and with a number so that an etcd that went back cannot bring an old one
back. Making the primary's file the rule was set aside, since a failover would then undo a change. So was keeping it in the catalog, since a node with a restored backup must take its own file's.

A tester (a model) then put one node's disk back, so that its settings looked edited, and a replaced password returned on every node. The password now carries digests of
the verifiers that it has replaced, and none of those counts as an edit. `baton verifier` salts each anew, so an old password can still be set on purpose.

**Test.** `test_an_old_disk_brings_no_replaced_password_back`, `test_a_password_that_one_node_is_given_is_every_nodes`, and `tests/base/sealed_test.cpp`.

**Cost.** One more key in etcd, and the verifier in each folder's `membership` file. A node that cannot reach etcd keeps the old password until it can.
