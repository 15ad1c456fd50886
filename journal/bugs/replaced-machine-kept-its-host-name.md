# A replaced machine with a host name ended its successor

**Found by** an independent tester (a model).

**How it showed.** db1 was replaced by a machine with another address, and its host name moved there. When the old machine was switched on, it took the name. The new
db1 ended, and marked its own good folder as replaced. Nobody could reach the old one, so the cluster stayed a voter short.

**Cause.** A folder that has been succeeded may take its name back on the successor's own machine, as when an old disk is put back. That was told by the
`host` setting, which both machines had.

**Fix.** A node whose `host` is a name also enrols with a digest of its machine's addresses, and those must be equal too. `/etc/machine-id` was set aside, since machines made from one
image share it. So was the local address of the connection to etcd, which is 127.0.0.1 on both if each runs a member.

**Test.** `test_a_host_name_does_not_pass_for_the_successors_machine`.

**Cost.** One more field in a member's entry. An old disk that is put back after its machine's addresses have changed is refused until `replaced` is removed.
