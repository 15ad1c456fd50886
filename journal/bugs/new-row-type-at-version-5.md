# A function could name a new system view's row type at version 5

**How it showed.** `RETURNS SETOF baton_snapshots` was stored at cluster version 5. After going back to 0.5.0, calls failed with 42704.

**Cause.** Only definitions that read that view were refused.

**Fix.** So is any that names its row type.

**Test.** `test_they_and_their_roles_wait_for_cluster_version_6` in `tests/e2e/test_kept_snapshots.py`.
