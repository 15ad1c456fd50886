# A standby's promotion was taken for a loss

**Found by** an independent tester (a model).

**How it showed.** The next connection stopped for good with 55000.

**Cause.** The new timeline's positions were stored under the old one's number.

**Fix.** A standby is asked for its timeline before any position is stored. The test needs PostgreSQL 16 or later, and is skipped
with 15.

**Test.** `test_a_standbys_promotion_in_mid_stream_is_no_loss` in `tests/cluster/test_subscriptions_after_faults.py`.

**Cost.** A second replication connection to a standby, and a round trip for each commit.
