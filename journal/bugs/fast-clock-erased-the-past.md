# A primary with a fast clock erased the history and kept snapshots

**Found by** an independent tester (a model).

**How it showed.** A voter whose clock was an hour ahead led for 2 s. Ten minutes of history were gone, and so was a snapshot that had just been kept for thirty.

**Cause.** Both went by the wall clock across the change of machine.

**Fix.** No time counts as passed between two boots. A kept snapshot ends only once its lifetime has also passed by a steady clock, counted from the last commit that a new primary inherits.

**Test.** `test_past_across_clocks.py`.

**Cost.** After a real outage both last longer by its length, a snapshot by a day at most. That bound keeps a restored cluster from holding long-expired ones, and means that a clock over a day ahead still ends them. So does a restart of the primary with the fast clock, once that has committed.
