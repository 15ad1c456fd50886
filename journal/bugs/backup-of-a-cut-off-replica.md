# `backup take` copied a replica that was cut off

**Found by** an independent tester (a model).

**How it showed.** Every backup succeeded and passed `verify`, and lacked all commits since a replica had lost
touch with the voters.

**Cause.** The command took the first serving replica, however far behind.

**Fix.** It notes the primary's saved position, and takes a node that has an upstream and reaches that
position within 3 s. With no primary it refuses, unless a node is named.

**Test.** `test_a_replica_that_gets_no_log_is_copied_only_by_name`, in tests/e2e/test_backup.py. The cut
beside a working primary needs a firewall, and was checked with the tester's script only.

**Cost.** Up to 6 s of waiting. A backup with no primary needs `--node`.
