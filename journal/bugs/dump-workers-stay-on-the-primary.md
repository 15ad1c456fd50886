# A dump's workers never returned to a replica

**Found by** an independent tester (a model).

**How it showed.** After three restarts of two replicas, one at a time, all eight workers read from the primary. A planned switchover then
ended the dump.

**Cause.** Each worker went through the sources once, then took the exporter, and then quit.

**Fix.** `SourceChoice` (`cli/dump/source_choice.h`). Between parts a worker tries the nodes that it prefers, or any other if it is on a
primary. It keeps its session until the new one has the snapshot, since that session may be the last to hold it. It ends only when every node
has failed with no part finished between, so a part that no node can give still ends the dump.

Looking on another thread would cost a worker nothing, but the dump's end would wait for a thread that waits for a hung node. So a look has two
seconds, and a node is left alone for ten times the time that it wasted. That time is the silence before the failure. Counting the whole part
would keep workers from a restarted node for minutes over a slow link.

**Test.** `test_a_worker_returns_to_a_replica_that_serves_again` and `test_a_primary_among_the_named_hosts_gives_no_rows` in `tests/e2e/test_dump.py`.

**Cost.** One short query for each part.
