# After a primary with a slow clock, a past moment had later commits

**Found by** an independent tester (a model).

**How it showed.** A voter whose clock was an hour behind led for a moment. Under its successor, `baton_snapshot_at` of two seconds before gave a later commit's rows.

**Cause.** The way back to the right time counted as an hour that had passed. So the true moment looked older than the history, and the gap between the two primaries answered for the whole hour.

**Fix.** No time counts as passed between two boots. A gap of over a minute between primaries answers for no time, and hides no true moment.

**Test.** `test_past_across_clocks.py`.

**Cost.** A time inside a real outage of over a minute is refused too.

**Set aside.** Storing the latest time that any commit has shown. It needs a new form, and one fast clock would spoil it for as long as that was ahead.
