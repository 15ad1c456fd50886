# `recover` ended the replica that had the commits

**Found by** an independent tester (a model).

**How it showed.** The runbook's step 4 followed step 3 before systemd had restarted the only node with the last
payments, and the cluster opened without them.

**Cause.** A new record ends every node that was serving, and `recover` neither waited for them nor noted what they had.

**Fix.** Saved log that no voter can offer goes into the new record's note, so no election passes over it. Until the
cluster has opened with that record, `recover` waits 20 s for a closed port too. Waiting in step 3 instead would not
have helped if that was interrupted.

**Test.** `test_a_node_that_the_new_record_has_ended_is_waited_for` in `tests/cluster/test_recover_hears_all.py`.
