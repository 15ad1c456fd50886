# A subscriber at version 5 forgot a stop

**Found by** an independent tester (a model).

**How it showed.** It had stopped for a partition that had left the publisher. After a switchover or `raise-version` it said `following`, with that partition's rows.

**Cause.** The stop rested on the fingerprint's window, which version 5 keeps only in the primary's memory.

**Fix.** At version 5, a stop within a window is stored as a doubt, which that version can hold.

**Test.** `tests/e2e/test_changed_sources.py`, `test_a_stop_outlasts_the_raising_of_the_version`.

**Cost.** At version 5, making the same change here no longer lifts such a stop. It also takes a comparison or a copy.
