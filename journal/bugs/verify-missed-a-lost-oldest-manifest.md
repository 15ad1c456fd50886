# `verify` missed the loss of the oldest manifest in a bucket

**Found by** an independent tester (a model), as a lead.

**How it showed.** The oldest points could not be restored, and `verify` passed.

**Cause.** A receipt from before every manifest was taken for a prune's leftover.

**Fix.** Only one from before the prune's mark is. Release 0.4.0 prunes without a mark and leaves the receipts, so they are also
passed over if a backup has no receipt, or if the log starts after them.

**Test.** `test_a_lost_oldest_manifest_is_noticed` and `test_what_the_previous_release_has_pruned_is_not_lost`, in
tests/e2e/test_prunes_and_alarms.py.

**Cost.** If 0.4.0's command prunes a folder that has no log and only this release's backups, `verify` reports them as missing
until the next prune.
