# A restore to a time gave the history that a forced promotion had given up

**Found by** an independent tester (a model).

**How it showed.** A region that was cut off went on archiving while the other, promoted by force, could not reach the folder. For any moment until the cut healed,
`--time` exited 0 with the old region's commits, and none of those that the new one had acknowledged.

**Cause.** The search took the first log that passed the time, and never asked whether another history had begun by then.

**Fix.** `GivenUpLog` leaves such commits out of the search. The new history's note is written late, but it has the pause after the last kept commit, and its backup shows which commit that was.
The refusal names the position, so those commits can still be salvaged. No stored form changes.

**Rejected.** Refusing every time in log that was given up. After `baton recover` the two histories do not overlap, and a time is how one salvages the lost commits.

**Wrong guess.** A backup's proof has its log's epochs, but not its losses. The first try looked there, found nothing, and fell back on the time of the note.

**Limit.** Until the new history has a backup in the folder, only times after its note are refused. After two forced promotions in a row the pause can be too long.

**Test.** `tests/cluster/test_restore_after_a_force.py`.
