# A name with two addresses was served on one

**Found by** an independent tester (a model).

**How it showed.** With an IPv6 and an IPv4 address, the second refused connections.

**Cause.** A listener took the resolver's first answer.

**Fix.** It listens at each address that the machine has, on one port.

**Test.** `tests/e2e/test_host_names.py`.
