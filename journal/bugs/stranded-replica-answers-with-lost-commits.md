# A replica answered with commits that it knew were given up

**Found by** an independent tester (a model).

**How it showed.** A replica with no room to set its data aside gave new sessions a balance that the cluster had not had
since `baton recover`.

**Cause.** The door did not ask whether the node was stranded, and a node that did have room was not marked while it
waited for its copy.

**Fix.** Both are marked, and a marked node ends its sessions and refuses new ones. It still gives its status, a backup,
and its log to `recover`.

**Test.** `test_a_replica_that_returns_too_late_keeps_what_the_primary_lacks` in `tests/cluster/test_going_back.py`,
which had asserted the old behaviour. It now shows that the commit is kept by recovering it.
