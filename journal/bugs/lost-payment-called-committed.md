# After `baton recover` from an old primary, lost payments were called committed

**Found by** an independent tester (a model).

**How it showed.** A primary was cut off with commits in flight. Its successor showed clients twelve IDs, and then it
and the third voter lost their disks. After a recovery from the old primary, `pg_xact_status` said `committed` for ten
of them, and none of their rows existed.

**Cause.** The successor gave the same IDs as the old primary's unsaved commits, which it had never seen. That is
harmless until a recovery brings those commits back.

**Fix.** Every new primary of a cluster skips 2^40 IDs for each epoch since the last ending in its log, so no two epochs
share an ID. Counting from that ending, and no longer from epoch zero, also holds once a restored dump has moved IDs
past the epoch's range. Answering NULL for the doubtful tail was rejected: one ID would still have named two
transactions. A log with no transaction at all skips nothing, since it must still count as empty.

**Test.** `tests/cluster/test_returning_tail.py`.

**Cost.** After the first failover an ID takes six bytes in the log, where it took four or five. Each failover adds
about 15 bytes to the checkpoint.
