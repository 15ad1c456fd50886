# Bulk loads

`COPY` was an `INSERT` for each row: a descent, a version and a log record for the row, and again for each
index entry. `bench/time_loads.py` showed under twice PostgreSQL's speed for each core.

## What was built

The design says that loads write whole pages. That is safe only in a tree that nobody else can reach, and
the night's load is several sessions filling one table. So a load writes **runs**: all the new keys that
fall in one leaf go in under one latch, with one version that lists them for a rollback. A version that
gave only their range would be smaller, but could not tell them from earlier rows in between.

Runs need sorted input, so entries wait in memory and are sorted for each tree. Those that come in order
are written after every batch. Nothing spills: when memory runs out, what is held is written.

| Nanoseconds of CPU a row, 1,000,000 rows, one virtual machine | Before | After | PostgreSQL 18 |
|---|---|---|---|
| `transfers`, sorted | 640 | 420 | 1,230 |
| `transfers`, sorted, with an index | 1,650 | 790 | 4,140 |
| `transfers`, shuffled | 1,610 | 540 | 3,290 |
| `transfers`, shuffled, with an index | 3,820 | 950 | 6,270 |
| Index on `transfers (to_account, id)` | 270 | 250 | 760 |
| `accounts`, sorted | 1,120 | 1,130 | 1,660 |
| `accounts`, sorted, with an index | 2,460 | 1,360 | 3,260 |
| `accounts`, shuffled | 2,400 | 1,090 | 3,470 |
| `accounts`, shuffled, with an index | 4,740 | 2,990 | 5,410 |
| Index on `accounts (owner)` | 350 | 310 | 2,110 |

"Before" is the tree at `8c8f26e`, so the difference includes other work of the same hour, such as a stamp
six bytes longer.

## What the profiles showed

- `std::ranges::copy` from a `string_view` is a loop over bytes in g++ 12. `Node::place` and `refence` fell
  from 10% of a load to under 2% with `memcpy`, and every write on every node uses them.
- An index build compressed each leaf for the log, decompressed it to apply it, and rebuilt it to give it
  its upper fence. It now adds the next leaf first and logs a run. The gain was small, 7 to 11%.
- Returning a parsed timestamp through `std::optional` took 5% of a load of `accounts`. It is now filled in place.

## What did not work

Sorted `accounts` got faster by the clock, 0.73 to 0.48 s, and not by CPU. Compressing its pages was 28% of
the profile. LZ4's faster settings were tried, and cost too much disk:

| Acceleration | 1 | 4 | 12 |
|---|---|---|---|
| `accounts`, MB | 146 | 147 | 187 |
| `transfers`, MB | 51 | 67 | 76 |

In the rest of the profile nothing reaches 7%.

The first test of a run that lands among deleted rows passed without its fix. Its table had too few leaves
for dead ranges to be joined, and only a joined range outlives the first key's cut.

## At 100 GB

Loading and indexing took 1,107 s and logged 112 GB, with most cores idle. The guess was the disk, which five nodes' logs share.
A profile showed something else too: two fifths of the primary's CPU was in its log senders. Each that is behind runs LZ4 over the whole log by itself.

| Change | By itself, with 8 million accounts on two page servers |
|---|---|
| A run that is most of its leaf is logged as the packed leaf | Bytes a row: `transfers` 76 to 43, its index 22 to 5.3, `accounts` 176 to 115. The workers' CPU rose from 24 to 37 s, for the packing |
| A sender tries LZ4 on a sample first, and reuses its buffers | With the above, the senders' CPU fell from 20 to 4.8 s |
| An index is sorted and built in up to eight ranges of keys, cut by a sample | 1.0 to 1.2 µs of CPU a row, before and after. It was not timed alone on idle cores |
| An index's scan decodes only its columns, and borrows them as [excerpts](lending-rows-and-columns.md) | The primary's CPU for the index fell from 8.8 to 4.8 s, once, with other changes between the runs |
| A checkpoint that is behind gets three helpers | Not measured alone |

With 41 million accounts on 32 cores, the load then took 40 s and the index 23 s. A tenth of the old times would be 72 and 38.
The index is slower than its CPU explains. One cause, by arithmetic, was a page server packing every page of the scan on one thread, which is now shared.

One sorter for each range, shared by the scanning fibers, would have longer runs. It was not built, since each spill would hold up every fiber.
Page servers still pack each logged leaf again, because the split that follows a run changes it.
That is a seventh of the cluster's CPU, and not what a load waits for. The night's generator takes as much CPU as the primary, 3 µs an account, a lone stream keeps each busy for
two thirds of the time, and the five nodes write 1 kB an account to one disk.

### Logging each leaf once

Sampled each second on 32 quiet cores, 110 million accounts took 118 s to load and 18 to index. There were two limits. The driver used four streams, since it had set
half its cores aside for writers, and each kept a worker three quarters busy. And during `accounts` the disk took a steady 1,030 MB/s.

The log had 163 bytes for an account and its transfer, and the pages about 115. Three things made the difference, and together their fixes left **121**. Their shares are by arithmetic.

| Bytes | Cause | Fix |
|---|---|---|
| 16 | A run's version listed each key in full. Page servers stored those too, and then deleted them | A key is told from the one before, mostly in one byte |
| 14 | Entries were written 256 at a time, and a leaf of `transfers` has 200. So most leaves were logged twice | 4,096 at a time if they came in order, and a long load gathers that many |
| 12 | A run filled its leaf, and the split moved the last rows on. They were logged three times | The run stops where the split would cut, and the next leaf starts empty |

At full size, on seven streams, the load then took 415 s and the index 55, with 51 GB of log. That is one run, and not in turn with the 1,107 s.
`accounts` took 310 of those seconds, which is slower for a row than with 110 million. Writers were slowed for the page servers, whose replay used only a quarter of a core,
and the disk read 466 MB/s. So they had probably fallen behind the log that is in memory, and were fed from the disk.

What is left is the same log on five nodes. A page server could leave out the records of shards that it lacks, which would save a sixth. It was not built, since it relays that log and recovers from it.

### An index that took turns

With 2 GB on the primary, the index of 410 million rows took 178 to 192 s on two cores, where 10 GB had needed 55. We guessed at the temporary files, whose blocks are read one at a time.
A trial with 60 million rows and 2 GB showed nothing wrong. With 700 MB it showed a wait for `QueryMemory`, and then the second phase ran on one fiber.

A build has up to 64 sorters, and each obeyed the rule that an operator leaves as much as it takes. Together they filled the workspace, which at 2 GB is 202 MB, while the heap counts as tight from 153.
A tight heap gives a statement no helpers. The sorters now split one operator's half between them. In that trial the wait was gone and the fibers ran side by side, for one more pass over
the temporary files: 2.7 GB were written in place of 1.7. It was not timed there. [The night's table](where-the-time-goes.md) has the full size.

## Across a network

Loading [3 TB](three-terabytes.md) into nineteen page servers began at 35,000 pages a second, with the primary half idle. Its log said that the page servers were behind. They were not: they had all the saved log.

| Limit | Change | Pages a second after it |
|---|---|---|
| Each voter's link carried 70 MB/s, of log that compresses sixteen to one. Voters got it as it is, since a commit waits for it | A voter that is over 1 MB behind gets it compressed | 69,000 |
| Followers fell out of the log's buffer. Six senders each read it from the disk and compressed it: 860 MB/s and two cores | The foremost sender's parcels are kept for the others, however far behind it is, in up to 32 MB | 120,000, with the workers pinned and twelve streams for seven |
| The latch of the page map, which every split takes. Nine of twelve streams waited for it, and by a profile it was held for two thirds of the time | Both halves are made on copies first | Not measured by itself |

Rows of over 512 bytes were also logged again by most splits, since a leaf with room for less than one did not count as full. Mending that took a page's log from 3.2 to 2.1 kB.

The night's own rows hardly compress, and its load is bound by the generator's link. On twelve machines it took 611 s and its index 70, and on twelve others with these changes 407 and 57.
Hosts differ by that much, so no gain is claimed. Loading on one machine was not timed again.

## Every core to the end

Watched in steps of 5 s on a primary with five workers, the scan of 410 million rows kept three busy. Of its five fibers, 1.2 waited for a temporary file and 0.7 for a loan.
Then some ended while one went on for 9 s more. The ranges are cut at the highest level of the tree that has enough keys, so one can be twice as long as another.

The trials had 160 million rows on a standalone node with 2 GB and 8 cores, which has no loans. They ran in turn on one virtual machine, whose host was busy.

| Change | Seconds | The build from before, in turn | Verdict |
|---|---|---|---|
| Up to 32 ranges for each fiber, then new fibers to finish the sorters | 44.4, 50.6, 25.9 | 35.9, 33.4, 32.8 | Worse, twice |
| And a sorter writes up to eight blocks for each wait, and has the kernel read one ahead | 25.3, 22.4 | The same | Kept. Its two parts were not timed apart |
| **And the same fibers scan, finish the sorters and fill the tree** | 25.6, 19.8, 23.4 | 27.2, 27.1, 31.4 | Kept. The CPU stayed at 102 to 124 s |

A crew takes only idle workers, and looks for them only when a piece starts. New fibers were wanted just as the old ones ended, so by that reasoning some pieces waited for whole others. We did not watch it happen.

So the build takes about 0.8 of its time, on five cores of eight. The rest is mostly the wait for temporary files, which only writing and reading beside the fiber would hide. That was not built: a second buffer for each run halves a merge's width.

A scan on page servers also asks for its next parent ahead. With that and the ranges, an index of [96 million pages](three-terabytes.md#second-question) took 166 s in place of 307, once each.

The load itself was left alone. Across a network its sessions mostly wait for their client, whose link gave 250 MB/s.
