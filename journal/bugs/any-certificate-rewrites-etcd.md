# Any certificate of the authority could rewrite the cluster's record

**Found by** an independent tester (a model).

**How it showed.** With etcd set up by `baton init`, a certificate that the same authority had made for something else was enough to overwrite the record, and so to stop the cluster.

**Cause.** etcd was told to ask only who had signed a certificate.

**Fix.** Nodes' certificates are signed by a second authority below the first. Clients still trust the first, and etcd only the second, on both of its ports. No setting is added. `ca.crt` holds both, since with the first alone `openssl verify` refused a node's certificate.
The first try gave nodes' certificates a common name and set etcd's `client-cert-allowed-hostname`. That stops etcd 3.4's HTTP gateway, which then refuses its own server's certificate, so no node could reach it.

**Test.** `test_etcd_refuses_a_certificate_that_is_not_a_nodes`, on both of etcd's ports.

**Cost.** One more certificate in each handshake, not measured. An older deployment works and renews as before. Its authority may sign no other, so it gains the check only with [a new one](../../docs/security.md#between-nodes).
