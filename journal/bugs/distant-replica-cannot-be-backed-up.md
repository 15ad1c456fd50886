# The last replica could not be backed up

**Found by** an independent tester (a model).

**How it showed.** The main site died in the middle of an election. The distant replica answered queries, but hung up on
every backup.

**Cause.** Backups were served by the feed or the relay, and a replica has a relay only once its epoch's primary has fed
it.

**Fix.** The store's keeper serves them for as long as the store is open, so a failover no longer cuts one short either.
With no primary, `--node` may name a node that answers no queries.

**Test.** `test_a_replica_is_backed_up_in_an_epoch_whose_primary_never_fed_it` in `tests/cluster/test_zones.py`.
