# A fresh read asked the old region's primary

**Found by** an independent tester (a model).

**How it showed.** After a forced promotion, most fresh reads on a replica of the new region missed its commits.

**Cause.** The replica kept its line to the primary that it had first asked. That one's own voters still confirmed it.

**Fix.** An answer counts only if the replica still follows the node that gave it. Otherwise it hangs up and asks again.

**Test.** `FreshAsker.TakesNoAnswerFromAPrimaryThatItNoLongerFollows`, and `BROKEN_OLD_LINE` in `models/fresh_read.pml`.
