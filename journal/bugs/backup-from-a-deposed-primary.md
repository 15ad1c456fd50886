# A backup from a deposed primary lacked commits

**Found by** an independent tester (a model).

**How it showed.** A primary stalled, and a successor acknowledged a commit. `baton backup take` then ran where it could reach only the old primary, as that woke up.
It ended with 0, and the backup lacked the commit.

**Cause.** The command took the position to reach from any status that said "primary" and "serving". A status is the node's own belief, and waits for no lease or confirmation.

**Fix.** `query_cluster` shows a primary as serving only if another voter answered in its epoch, and etcd has no later one. That covers scheduled backups and `baton status --config`.
Having the primary confirm a round was the other option. A node of 0.5.0 would not do it, and every health check would wait for the voters.

The other commands were read for the same fault. `dump` and `check` use SQL, whose replies are confirmed. `switchover`, `raise-version` and `recover` ask the node that etcd names,
and act by compare-and-swap. The archiver stores only saved log. `/health/primary` is still the node's belief, and sends clients only to replies that are confirmed.

**Test.** `tests/cluster/test_backup_of_a_deposed_primary.py`, and `tests/server/confirmed_primary_test.cpp` for an etcd that is lost or has gone back.

**Cost.** The command must reach a second voter. Otherwise it needs `--node`, and warns.
