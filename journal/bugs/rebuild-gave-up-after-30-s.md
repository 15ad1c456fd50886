# A rebuild threw its shards away if storing them took over 30 s

**Found by** an independent tester (a model).

**How it showed.** A page server with a large cache and a slow disk copied eight shards, wrote for 30 s, erased them and began again, with no word in its log.

**Cause.** The last checkpoint of a copy had a deadline.

**Fix.** It runs until it is done, or the shards are no longer wanted. A copy that is given up is logged. Trying again every 30 s was set aside, since under writes each try would start from the first frame.

**Test.** `SlowlyStoredCopy.IsKeptHoweverLongThatTakes`.
