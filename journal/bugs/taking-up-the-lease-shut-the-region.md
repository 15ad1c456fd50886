# Taking up the lease shut the region for a moment

**Found by** the manual's rehearsal, in a loaded run of CI. No release had this.

**How it showed.** Just after the old region came back, the primary refused clients for 140 ms, and `baton promote` said that there was no working primary.

**Cause.** The primary put the lease in the record as soon as it saw the standby. Its voters had yet to see that, so neither had a lease of its own.

**Fix.** It waits until a voter has one. `baton promote` also bears with a primary for 5 s, and asks up to three times. In the same run, both etcds had stalled for 3 s and called a switch off.

**Test.** `TakingUpTheLeaseShutsNothing` in `tests/cluster/regions_test.cpp`.
