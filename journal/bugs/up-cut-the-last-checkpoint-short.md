# `baton up` killed a node during its last checkpoint

**Found by** an independent tester (a model), in the code. No release had this.

**How it showed.** A node that needed over 15 s to stop was killed, so its next start replayed the log.

**Cause.** The checkpoint may take 25 s, and the two limits knew nothing of each other.

**Fix.** The one is derived from the other.

**Test.** `test_a_node_has_time_for_its_last_checkpoint` in `tests/e2e/test_signals_under_up.py`.
