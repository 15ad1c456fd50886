# `baton check` disowned two voters at once

**Found by** an independent tester (a model).

**How it showed.** A replica that had skipped log got a vote during the check. It and the primary were both disowned,
and the cluster stayed shut. No release had this.

**Cause.** The voters were read at the start, which may be hours earlier.

**Fix.** They are read again for the verdict, and a node testifies only if every node calls it a voter. Disowning the
two in turn was rejected, since the first could be copied from the second.

**Not fixed.** The test first made one of the two the primary. In 2 of 20 runs, the sound nodes then aborted on a record that
did not fit their pages, presumably from its cleanup. Nothing keeps such a node from leading before a check has found it.

**Test.** `test_a_check_leaves_two_voters_their_data` in `tests/cluster/test_skipped_log.py`.
