# A shrinking file called sound pages damaged

**Found by** an independent tester (a model).

**How it showed.** Two runs with no damage logged "page N does not read well" soon after a node reopened. `baton check`
found nothing, and five more runs did not repeat it.

**Cause.** A page was written again after it had been chosen to move, and its old place was given to another before it
was read. No data was harmed, but an operator might have replaced a good disk.

**Fix.** A bad read counts only if the page is still at that place.

**Test.** `Shrink.APageWhoseOldPlaceIsUsedAgainMeanwhileIsNotCalledDamaged`.

**Cost.** None.
