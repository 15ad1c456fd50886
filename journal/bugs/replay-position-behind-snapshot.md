# A replica's position was behind a commit that it had shown

**Found by** an independent tester (a model).

**How it showed**: `pg_last_wal_replay_lsn()` gave less than the position of a commit that the same session
had just read.

**Cause**: Replay publishes its snapshot at each floor record and at the end of a batch, and moved its
position only after that.

**Fix**: `Store::published` gives the later of the two, so every user of it is covered.

**Test**: `Opening.ThePositionIsNeverBehindWhatASnapshotShows`.

**Cost**: One more atomic load.
