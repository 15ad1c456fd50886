# `baton check` disowned two voters at once

**Found by** an independent tester (a model).

**How it showed.** A replica that had skipped log got a vote during the check. It and the primary were both disowned,
and the cluster stayed shut. No release had this.

**Cause.** The voters were read at the start, which may be hours earlier.

**Fix.** They are read again for the verdict, and a node testifies only if every node calls it a voter. Disowning the
two in turn was rejected, since the first could be copied from the second.

**Test.** `test_a_check_leaves_two_voters_their_data` in `tests/cluster/test_skipped_log.py`.
