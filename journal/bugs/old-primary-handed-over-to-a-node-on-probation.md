# A primary on 0.4.0 handed over to a node that was comparing its pages

**Found by** an independent tester (a model). No release had this.

**How it showed.** Writes stopped until the comparison had ended.

**Cause.** The node said so in a new field of its beacon, and in a rolling upgrade the primary is the last to know that.

**Fix.** Its beacon calls it damaged instead, which every release heeds.

**Test.** `test_the_old_release_hands_over_to_no_node_that_has_yet_to_pass` in `tests/cluster/test_probation.py`.
