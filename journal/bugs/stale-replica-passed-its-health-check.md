# A replica that got no log passed `/health/replica`

**Found by** an independent tester (a model).

**How it showed.** It passed for ever with a hung or full disk, and behind a deposed primary.

**Cause.** The check asked only whether the node had a connection to an upstream.

**Fix.** It needs a recent pulse from a primary that has not stepped aside, and replay that moves or has nothing to do. Stopping
the pulse itself was set aside: relays would send their children away, and those would lose their leases.

**Test.** `tests/cluster/test_health.py`.

**Cost.** One byte in each batch of log.
