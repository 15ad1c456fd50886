# A replica over 300 ms away never joined

**Found by** an independent tester (a model).

**How it showed.** It said that etcd does not answer, while `etcdctl` worked there.

**Cause.** The limits for a connection were fixed, at 300 ms to etcd and 400 ms to a peer, and handshakes used up the
time for an answer.

**Fix.** The limit for etcd grows to 1 s, and a replica that never votes gives a peer 2 s. Calls to etcd and operators'
calls add the handshakes' round trips, as measured by the connection, so `baton status` does not call such a node down.

**Test.** `tests/cluster/test_poor_links.py`.
