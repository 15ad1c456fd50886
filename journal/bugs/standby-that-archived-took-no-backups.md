# While a standby's node archived, no backup was taken

**How it showed.** The node that has the archive's work also takes the backups, and it can be one of the standby. Each try there failed with "no primary is serving".

**Cause.** A backup must have every commit, and looked for the primary only in its own cluster.

**Fix.** In a standby it asks the partner's. So `baton backup take` needs no `--node` there either.

**Test.** `test_a_standby_that_archives_takes_the_backups` in `tests/cluster/test_standby_features.py`.
