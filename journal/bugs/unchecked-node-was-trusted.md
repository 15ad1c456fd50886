# A node that had skipped log under 0.4.0 was trusted until a check

**Found by** `test_a_check_leaves_two_voters_their_data`, in 2 of 20 runs of its first form.

**How it showed.** After the upgrade such a node went on giving old rows. Once it led, its log did not fit the sound
nodes' pages, and they aborted at every start. It also aborted itself, when a sound primary's record met a page that
was behind.

**Cause.** [The bug's fix](deposed-during-replay-skips-commits.md) left the search to `baton check`, which needs every
node upgraded. A rolling upgrade has its switchover before that.

**Fix.** A folder that may have skipped is on probation until its pages have been compared with the voters'.

- Only the winner of an epoch that never opened could skip, and the log's history shows such an epoch as missing or
  empty. A cluster with none compares nothing.
- The verdict is kept in a field of `membership` that 0.4.0 drops, so going back undoes it.
- The node borrows each page, which 0.4.0 can lend. So the first node of a rolling upgrade gets its verdict too.
- An older page than a voter's, at the same position in the log, convicts it. Any other difference needs a voter that
  has been cleared. Two that merely differ from it are not enough, since each may have its own damage, and all three
  would then give their data up.
- A record that does not fit a page shuts the folder, while 0.4.0 may be the cause. It is copied only from a primary
  that has been cleared.

The last two rules [proved too trusting](two-damaged-voters-outvote-a-sound-one.md).

**Options that lost.** Digests of rows, as in `baton check`, send almost nothing. But 0.4.0 cannot give one, and they
miss a skipped purge or split, which is what makes a log not fit. A copy for every upgraded node spreads the damage
if the primary has it. Letting an unproven winner open, to keep a failover short, is the very risk.

A hot page is never at the same position on two nodes. So on a second try, replay stops at each lent page's position.

**Not fixed.** A damaged node that still runs 0.4.0 can be elected, and nothing in this release can stop that. The
sound folders are then kept, but do not open, since their log has its records.

**Test.** `tests/cluster/test_probation.py`. It was also tried on a voter that 0.4.0 really damaged, and for false
alarms under pgbench with 32 MB and 512 MB, and on clusters that each earlier release had made.

**Cost.** With an unopened epoch in its history, each node borrows all its pages once, and the first ones twice. It
answers nothing meanwhile, and a failover to it waits. With pgbench at scale 15 running and four nodes on three cores,
that took 2 to 17 s a node.
