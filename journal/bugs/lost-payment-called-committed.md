# After `baton recover` from an old primary, lost payments were called committed

**Found by** an independent tester (a model).

**How it showed.** A primary was cut off with commits in flight. Its successor showed clients twelve IDs, and then it
and the third voter lost their disks. After a recovery from the old primary, `pg_xact_status` said `committed` for ten
of them, and none of their rows existed.

**Cause.** The successor gave the same IDs as the old primary's unsaved commits, which it had never seen. That is
harmless until a recovery brings those commits back.

**Fix.** Every new primary of a cluster skips about a million IDs for each epoch since the last ending in its log. That
is a margin: the old primary would have had to begin a million transactions with none saved. The first try skipped 2^40,
which needs no margin. But the change stream carries only an ID's low 32 bits, and a tester's consumer could then no
longer match them with `pg_current_snapshot()` after a plain failover. Answering NULL for the doubtful tail was
rejected: one ID would still have named two transactions. A log with no transaction at all skips nothing, since it must
still count as empty.

**Test.** `tests/cluster/test_returning_tail.py`.

**Cost.** Each failover adds about 10 bytes to the checkpoint, and uses a million of the 67 million IDs whose outcomes
are kept.
