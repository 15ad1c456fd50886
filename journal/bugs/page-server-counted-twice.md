# A page server at a lost one's address was counted twice

**Found by** an independent tester (a model).

**How it showed**: Half of the shards stayed a copy short for good, with nothing copying and no warning.

**Cause**: Nodes call a listed server by its address, and a report did not say whose it was. The newcomer's
reports kept the lost server present.

**Fix**: A lender first says its name, on a connection that has proved the cluster's secret, and the caller
hangs up on any other. It is the name and not the process, so a server that restarts while etcd is down still
lends. Repairs from voters use the same call.

**Test**: `test_a_server_at_a_lost_one_s_address_is_not_counted_twice`.

**Cost**: One more message for each connection, in a new version of the protocol.
