# While etcd was down, a voter stayed uncounted and a damaged primary kept stalling

**Found by** an independent tester (a model).

**How it showed.** A replacement began as etcd went silent. The voter came back, and could save nothing. Separately, a primary
with damaged log held statements back for 0.3 s every 3 s.

**Cause.** A change of voter could be ended only by a swap, and the check for a working etcd before a handover covered only full
disks.

**Fix.** The swap is sent only straight after an answer from etcd, and a change that was never sent is called off. If etcd fails
between those two requests the outcome is unknown, and the voter must stay uncounted. Counting the old and the new voter jointly
would close that too, and was not tried.

**Test.** `AReplacementThatBeginsAsEtcdGoesAwayIsCalledOff` and `WithoutEtcdADamagedPrimaryDoesNotKeepTryingToHandOver`.

**Cost.** One more read of etcd for each replacement.
