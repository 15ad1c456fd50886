# One damaged page kept its whole shard from being copied

**Found by** a developer (a model), while fixing [the rebuilding of the other shards](damaged-page-stops-background-work.md).

**How it showed**: After a page server was lost, a shard with one page that no remaining server could read stayed on too few servers. One more loss would have
taken a sixty-fourth of every table. The lost server's log was kept meanwhile, without the usual limit.

**Cause**: A copy had to be whole, since a page that a folder does not have reads as blank.

**Fix**: The copy leaves a hole, which the folder's list of shards names. It is a lost page from the start, and after each restart until a checkpoint has it,
so it gives XX001 and is repaired like any other. Servers report the shards that have holes, and the primary lets no older copy of those go: the good page
may be on a server that is only away, or the fault may pass.

A page of old versions still delays its shard until cleanup drops it. A damaged map of free pages was [a bug of its own](damaged-map-stops-shard-copies.md).

**Test**: `test_every_shard_is_rebuilt_and_the_page_follows_when_it_reads_well`, and two in `tests/paging/placement_test.cpp`.

**Cost**: A field in a page server's report, and page numbers at the end of `pages/shards`. While a hole lasts, up to 4 GiB of log is kept for an absent
server that had the shard. One in a dropped table lasts until cleanup frees the table, and the lost server's lease holds cleanup back for 60 s.
A tester took that wait for a hole that never goes. Speed was not measured.
