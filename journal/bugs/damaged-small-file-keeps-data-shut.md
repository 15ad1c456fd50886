# One flipped bit in a small file or a page map kept all data out of reach, and no check saw it

**Found by** an independent tester (a model).

**How it showed**: A standalone node did not open after a bit was flipped in its checkpoint, its control file
or a page of its map, and `baton check` had passed the map. A bit in a version field counted as a newer
format, so a cluster's node exited where it should have been copied.

**Cause**: Each had one copy, the check read only the pages that the map lists, and the checksum left the
version out.

**Fix**: The small files hold their contents twice, and so are the pages of each map and journal stored. A bad
copy is written again. The checksum is seeded with the version, and a damaged header of a slice or segment,
which holds nothing, is ignored. `baton check` reads all of these from the disk, and the log since the
checkpoint. That log has [a mirror](damaged-log-on-a-standalone-node.md), and `identity`
[a copy](damaged-identity-kept-node-shut.md).

**Test**: `StoredPages.NoFlippedBitKeepsBothPagesOutOfReach`,
`StoredPages.ACheckFindsDamageToTheMapAndTheCheckpointWhichTheNextOneMends`,
`SavedLog.NoBitOfAnEnvelopeKeepsItShut` and `SavedLog.ACheckReadsFromTheDiskWhatAStartWould`.

**Cost**: Version 3 of the checkpoint. Maps and journals take twice the writes and room, which matters most
when the data does not fit in memory. Not measured.
