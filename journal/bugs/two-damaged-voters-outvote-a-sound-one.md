# Two voters with the same skipped log outvoted the sound third

**Found by** the model that fixed [a narrower form](copy-vouched-for-its-source.md). No release had this.

**How it showed.** Under 0.4.0 one voter skipped a commit, and another was copied from it. After the upgrade the two were cleared,
and the third set its data aside and copied theirs. Only a line in its log said so.

**Cause.** A majority decided. But the same three folders result if the third has skipped something else, so no count can tell.

**Fix.** A node is cleared once all the voters agree with it, or one that has been cleared. It gives its data up only on proof: a page
that is older than a voter's at the same position. Any other difference waits for the operator, and so does a log that does not fit.
The marks for copies went with the count.

So a voter can now be on probation for long, and must not hold up a failover. Elections and switchovers prefer a voter that has been
cleared, and a winner on probation hands over to one. That also keeps a node on 0.4.0 from leading where there is a choice.

Going by the rows of a page that differs was set aside. A row that one side lacks is a skipped insert there, or a skipped delete here.

**Not fixed.** An elected node goes on with one voter if the other has been silent for 10 s, since the cluster would otherwise
[stay shut](../limits-after-a-loss.md).

**Test.** `test_two_voters_with_the_same_damage_do_not_outvote_the_third` and the three after it, in `tests/cluster/test_probation.py`.

**Cost.** If every skipped page has been written since, or the log stops fitting first, the upgrade waits for the operator. The first
upgraded node also waits for a voter that is down.
