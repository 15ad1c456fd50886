# Shards that moved failed the running backup

**Found by** an independent tester (a model).

**How it showed.** It failed with "it lacks page 9167", though every shard always had a working copy.

**Cause.** The backup went by the placement at its start, and struck a server off for good when it lacked one
shard.

**Fix.** After a failure it asks where the shards are now. It prefers servers that have not failed, and
otherwise tries those again, up to 16 times in one slice.

**Test.** `test_a_backup_follows_shards_that_move`, in tests/e2e/test_unreliable_store.py.
