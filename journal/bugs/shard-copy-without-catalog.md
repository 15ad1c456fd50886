# A shard that was copied before the first table had no catalog

**Found by** an independent tester (a model).

**How it showed**: The copy counted as good. A node that later borrowed page 1 from it ended with `tree 1 was
freed`, and once the older copies were gone, so was the database.

**Cause**: The copier took the pages that the page maps name. The fixed roots are made without touching a map,
and are named only once some other page has been allocated.

**Fix**: It always copies the fixed roots. A page server that opens with such a hole from an earlier release
treats the missing roots as lost, so it refuses to lend them and fetches them from a peer.

**Test**: `test_a_shard_that_is_copied_before_the_first_table_has_the_catalog`, and for the mending of an old hole
`PageServer.BorrowsARootThatItsShardLacks`.

**Cost**: None.
