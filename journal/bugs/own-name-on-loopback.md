# Debian's hosts file kept a node unreachable

**Found by** an independent tester (a model).

**How it showed.** A node that was named by its host name listened only on 127.0.1.1, without a word.

**Cause.** Debian sends a machine's own name to that address.

**Fix.** A name that resolves to 127.0.1.1 listens on every IPv4 address. Such a node already counts as beyond loopback,
so it has TLS unless its settings say otherwise. Other loopback addresses are left alone, since several nodes on one
machine use them.

**Test.** `tests/e2e/test_host_names.py`.

**Cost.** None.
