# Upgraded replicas read an index that an old primary did not keep up

**Found by** an independent tester (a model). No release had it.

**How it showed.** An upgraded node led and mended an index. Then a node of 0.4.0 led again, and upgraded replicas missed its rows.

**Cause.** The index was stored as postponed, with its true state in bytes that 0.4.0 ignores. So 0.4.0 wrote no entries, and left
those bytes for the others to believe.

**Fix.** At cluster version 4 the true state is only in the memory of the primary that mended the index. No other node reads that
index, and the next primary builds it again. Storing the epoch would have kept it in use on replicas, but is a new stored form, and
a cached catalog knows no epoch.

**Left.** A node of 0.4.0 looks for postponed indexes only if it has some as it starts. Otherwise it refuses inserts for a unique one.
See `tests/known_issues/test_old_primary_again.py`. Showing it the index as merely invalid would let it take duplicates.

**Test.** `tests/cluster/test_corrected_keys_in_a_roll.py`.
