# After going back to a node's history, `WAIT FOR LSN` confirmed a commit of the other one

**Found by** an independent tester (a model).

**How it showed.** The voters opened on old disks, without a replica that had more, and took a commit. The operator went back to
the replica's history, as the runbook says. A wait for the given-up commit then succeeded.

**Cause.** The voters did not know of their loss, so their positions did not jump. The recovery's jump began only at the replica's end.

**Fix.** A node that meets such a primary notes where the histories parted, and passes that on with its log. The recovery puts all
positions from there in doubt, by the means that it had for a lost epoch. So the log has no new form.

**Not fixed.** If no surviving node has met the other primary, [nothing knows of it](../limits-after-a-loss.md).

**Test.** `tests/cluster/test_positions_of_two_histories.py`.

**Cost.** A bare position cannot say which history it is of, so those of the kept commits are refused too. If the voters were put back
with their memory, that goes for the whole epoch.
