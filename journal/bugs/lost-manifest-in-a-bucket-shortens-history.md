# In a bucket, a lost manifest gave a shorter history

**Found by** an independent tester (a model).

**How it showed.** `verify` passed, and a restore gave the older backup's rows.

**Cause.** A bucket has no empty folder left to show that the backup was there.

**Fix.** A finished backup leaves an empty receipt in `taken/`. One from before every manifest counts for
nothing, so neither a late write nor a prune by release 0.4.0 makes a false loss. A receipt beside the
manifest would have had that fault. Parts with no manifest prove nothing, since a killed backup leaves them
too.

**Test.** `test_a_lost_manifest_is_an_error_and_not_a_shorter_history`, in tests/e2e/test_unreliable_store.py.

**Cost.** Backups of earlier releases have no receipt.
