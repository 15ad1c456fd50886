# Trial restores used up the margin between two restores' sequences

**Found by** an independent tester (a model).

**How it showed.** After 40 daily trials, each to the day before, two real restores began 111 values apart instead of 172,000, and gave 1,889 `serial`
values twice.

**Cause.** A restore skips for [an earlier one's loss](later-restore-repeated-sequence-values.md) as well as its own, unless the old cluster outlived that one.
This was judged at the point restored, where yesterday's trial never looks outlived. So each trial added a day to the last, and the skip flattens as that time grows.

**Fix.** It is judged by the folder's newest commit. A recovery's note is still judged by the point, since the commits after it are its own. Trials less than
12 hours apart added up in the same way, so a note also says when its run of restores began, and a commit from a day after that ends the run. A restore
that no commit follows always counts. Working the chain out again from the notes that still count was rejected: with hourly trials, each restore would begin about
where the last did.

No bounded skip can pass every trial, so the margin is lost for a real restore beside which the old cluster goes on committing: after 12 hours, or when a run ends.

**Test.** `test_a_restore_to_a_point_before_an_outlived_trial_pays_nothing_for_it` and `test_frequent_trials_do_not_add_up`, in `tests/e2e/test_two_restores.py`.

**Cost.** A restore reads the archive back from its end to the last commit. Not measured. A restore's note has one more field.
