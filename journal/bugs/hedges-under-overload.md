# Overloaded lenders made replicas ask all of them, and then the voters

**Found by** [a thousand borrowing replicas](../a-thousand-replicas.md#over-10-gb-with-no-copies), and then by reading the code.

**How it showed.** The primary sent up to 180 MB/s of pages, and commits queued for seconds. Most of that had another cause, so what this one did by itself was not measured.

**Cause.** A question that is late goes to one more lender every 100 ms at most, until it has been to all. When they are all late because they are busy, that multiplies their work by their number,
and after 0.5 s it reaches the nodes that commits wait for.

**Fix.** While two lenders that have a replica's question still report, it waits 5 s for each further one. A lender that is paused or cut off stops reporting, and is passed over as before.
A primary's questions are not held back.

**Test.** `Fetching.TwoBusyCopiesAreAwaitedBeforeOthersAreTroubled`.
