# With `hostaddr`, `baton check` checked one machine under every name

**Found by** an independent tester (a model).

**How it showed.** It reported no damage for a node that was not running. A dump's workers all read that
machine too.

**Cause.** A connection to another node replaced `host` and `port` only.

**Fix.** An address keeps the IP address that the user gave its host, and any other connection has none. libpq
ignores an empty override, so the connection string is written anew.

**Test.** `test_an_address_for_one_host_is_not_used_for_the_others`, in tests/e2e/test_dump_fidelity.py.

**Cost.** None.
