# Queues on disk

## Problems

Two, with one cause: a queue was only ever in memory, and in a journal that had to be read whole.

- A page is merged for twice its share of the queues' memory. For the [ledger](ledger.md) at forty times the memory that is about 200 bytes, so merging wrote 26 times what was queued.
- A start read every journal: by arithmetic 25 to 100 s at 3 TB ([terabytes](terabytes.md)).

## The form

| Option | Verdict |
|---|---|
| A second extent for each page | Rejected on paper. It doubles the maps, rounds each queue up to a sector, and a spill takes a read for each page |
| Sorted runs for each slice, merged in tiers | Rejected on paper. They write least, but a miss would read about eight |
| Two levels of them | Rejected on paper. 6.6 times the bytes for 9.2, at a third read for each miss |
| Only stored queues, and no journal | Rejected on paper. At 3 TB every change would be a random write at its checkpoint |
| **A bundle for eight neighbours, with a piece for each that can be read alone** | Kept. 3.5 bytes of memory for each page |

If a spill frees `s` bytes of a page of `P`, and the page is merged at `T`, each queued byte costs `T / 2s + P / T`. With 130 and 5,500 that is at best 9, near a `T` of 1,200,
and 10.6 at the 2,048 that long queues had already. So the threshold was left alone.

The journal says where the bundles are, so the checkpoint file and the maps are as they were. It is written before the blocks are pinned, so a bundle that has been replaced keeps its blocks until the
next journal. `models/bundles.pml` has that and three other mistakes as broken variants. A piece names its page's checksum, as a journal's item does, since the page may be written between the journal and the map.

A piece is stored once, where the journal had two copies. It is then as safe as its page. A bundle that memory has too is never read, so `baton check` reads those, and writes a damaged one again.

## The night keeps its queues in memory

The night reads 1.6 pages for each 0.1 to 0.4 that it merges, so a second read for each miss would cost more than all its merging. So memory may hold a copy of a bundle, and a bundle has two uses.

| Use | When | Memory |
|---|---|---|
| Bounding a start | The journals pass 1 MiB for each slice | Keeps the queues. After a start they are read back, once recovery is over |
| Spilling | Merging would write more than half as many pages as the node reads, and queues have less than they want | Is freed |

The second condition is for voters with no readers. They read nothing, so spilling would always pay for them, until they took over and every miss needed two reads.

The bound is a trade. With 256 bytes for each page, it stores each change about eight times, or 500 bytes for a payment, where renewing the journals took about 150. A fixed bound for the whole
folder would have made that 35 times at 3 TB. So it is twice the size of the maps, which a start has to read anyway. Below 256 MiB in all nothing is stored, and at 100 GB it is about four times.

## Figures

Counts for each of the ledger's payments, pipelined, with 100 MB and 5 to 7 million payments of history, on a busy machine, before filters were built:

| | kB written | Of those, pages | Bundles | The log and its mirror | Pages and pieces read |
|---|---|---|---|---|---|
| Before | 25.0, 25.8, 26.0 | 16 | | 4.4 to 4.9 | 7.0 |
| While the bundles are young | 12.8, 13.9, 14.6 | 1.3 | 2.4 to 4.4 | 5.4 to 6.3 | 4.3 and 2.7 |
| A million payments later | 17.2, 18.5, 20.4 | 3.2 to 4.5 | 6.5 | 4.3 to 4.6 | 5.0 and 3.2 |

The rest is mostly journals. The last row had outgrown its memory by half as much again, and all its pages reached 2 kB at about the same time. A short run flatters spilling, as it once did queues.

Groups were first spilled once they had the mean. They now go by the square of what they free over what they rewrite, which is best on paper. That was not measured by itself.

Then came [filters](key-filters.md) and a table in order of insertion, so these cannot be set beside the rows above:

| | kB written | Pages | Bundles | The log and its mirror | Pages and pieces read |
|---|---|---|---|---|---|
| After a start with too many queues, where nothing was spilled | 24.7, 26.6, 26.9 | 11 to 12 | 0 | 3.4 to 3.9 | 8.9 to 10.1 |
| The same start, once their memory is given back; young bundles | 9.2, 9.1, 9.3 | 0.9 | 1.5 to 2.1 | 4.6 to 5.4 | 2.7 and 2.3 |
| 800,000 payments later, with merging under way and about half as much data again as forty times | 14.0, 13.8, 13.4 | 1.8 to 2.8 | 4.5 to 4.9 | 4.0 to 4.5 | 3.6 and 2.8 |

In the first of those, the queues kept half of the pool, and filters took a sixth. We infer that the cache that was left missed so often that a second read never seemed to pay. The data had grown
between the two. About 9 kB of the first row's writes were not traced.

`maps_bench --slices 12 --queued 256` had 225 MB of queues. A start read 380 MB and took 1.35 s of CPU without bundles, and 19 MB and 0.12 s with them. By arithmetic that is 7 GB at 3 TB.

Each of these made a test of `bundle_test.cpp` fail: applying a piece whatever page it names, a hash without the bundle's seed, keeping a bundle whose page was written meanwhile, freeing a replaced one at once, and
leaving the piece out.

## Left

- The target of 10 kB holds only while bundles are young. The log and its mirror take over 4, and journals about 2.
- Spilling trades writes for reads. The ledger's target of 4 reads is missed if pieces count, and `bench/run_ledger.py` counts them.
- The night has not been timed with bundles. After a start, its misses read twice until the bundles are back in memory.
- An incremental backup must read each page whose queue is spilled.
