# A replica crashed on a leaf that was freed before its shard was rebuilt

**Found by** an independent tester (a model).

**How it showed.** A replica that was some seconds behind ended with `slot 197 is past the page's end`, after a page server had been replaced.

**Cause.** The new copy of the shard had no trace of the freed leaf, and lent a blank with position 0. The borrower applied to it the purges that it had queued meanwhile.

**Fix.** A blank copy takes the position that its answer names, unless it is a map of free pages or a fixed root. [Why](../loans-that-always-arrive.md#a-blank-copy), and the wrong guess that would have lost allocations.
It covers page servers that copy or repair too, and costs nothing.

**Test.** `Borrowing.ALeafThatItsLenderKnowsOnlyAsBlankTakesNoOlderRecord`, `ABlankMapTakesTheRecordsThatItsLenderHadNotReplayed`, and `models/loan.pml`.
