# A large drop stopped all other cleanup

**Found by** reading why [a drop of 3 TB](../three-terabytes.md) takes twenty minutes.

**How it showed.** It was not seen in a run. For those minutes the floor stood still, so no tombstone or old version went, and the retention limit was not enforced. A node that was told to stop waited for the drop too.

**Cause.** A step of cleanup promises a bounded share of the work, but it freed every dropped tree to its end.

**Fix.** A step frees about 4,096 pages, and the next goes on from the root, as it already did after a crash. It also asks for the next inner nodes ahead, since each was a round trip to a page server.

**Test.** `LargeTreeTest.TheFloorRisesWhileADroppedTreeIsFreed`.
