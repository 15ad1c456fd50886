# More rows in each byte of the pool

## Problem

With the data on disk, each byte of pool that a leaf takes is a share of a read. An accounts leaf without its wide column packed to 4,468 bytes, and took 5,576 and an overlay of 256.
It grew with every payment. And half of a page server's CPU for a summary went on decoding names, to reach the `char(3)` behind them.

## Method

The machine was shared and mostly overloaded, so **these are counts, each from one run**, unless they say otherwise. Times move by a third there.

- **Leaves:** those of 10 million of the night's rows, read from the files and packed again. "Accounts" have no `profile`, as with the [side tree](side-tree.md).
- **Rows cached:** a standalone node with `memory = "160MB"`, of which the pool has about 58 MB. The share of uniform lookups that miss gives the rows that it holds.
- **Ageing:** 5 million accounts, two page servers and two replicas, which is 1/82 of the night. The mix runs before and after 640,000 further payments, which stand for 30 minutes, with a snapshot held
  for a quarter of those at a time. They go 80 to a transaction, which flatters the writers' bits. Checkpoints were made 82 times as frequent for it. No dump runs.

## Result

| Millions of rows cached | Accounts | Transfers | Accounts with `profile` |
|---|---:|---:|---:|
| Before | 1.68 | 2.14 | 0.56 |
| Runs of blocks alone | 2.15 | 2.47 | 0.66 |
| And tight leaves, shared symbols and short codes first | **3.28** | **3.17** | Not comparable, since it now moves apart |
| Bytes of pool for a row, before and after | 35, 18 | 27, 18 | |

## Runs of blocks

A block has 16,768 bytes, and only 3,344, 4,184, 5,576 and 8,376 divide it. So a leaf that just missed one size wasted up to half of the next.

| Option | Verdict |
|---|---|
| Pieces of any length, from a bitmap in each block | By arithmetic, leaves of one size still leave up to a third of each block, which overlays cannot fill |
| Two pieces for a leaf, parted at its tails | Sizes are still 12% apart, and every reader would follow two pointers |
| **Cut runs of up to 16 blocks** | Sizes are about 3% apart. From 1 to 9 kB a piece wastes under 2% on average, and at most 5.5% |

A whole page is now just another size of piece, so it too can move to empty a run. A queue's blocks never move, and have runs of their own. Each size wastes half a run, so a small pool has short ones.
Three smaller wastes went with it, and were not measured apart:

- An empty overlay takes 64 bytes, where it took 256.
- Frames were capped at eight for a block, but an index leaf packs to 950 bytes. Further frames are now paid for by retiring runs.
- The evictor kept a reserve of free blocks and as much again in holes, which was an eighth of a small pool. Holes now count towards it.

## Tight leaves

| Bytes of a leaf, without its symbol table | Accounts, 170 rows | Transfers, 165 | Wide accounts, 81 |
|---|---:|---:|---:|
| Before, with the table | 4,468 | 3,793 | 6,989 |
| The table shared | 3,808 | 3,499 | 6,311 |
| Tight columns | 3,042 | 3,016 | 5,941 |
| Ten rounds of learning symbols, not five | 2,925 | 3,016 | 5,783 |
| `currency` first, and so a column of 3 bits | **2,873** | 3,016 | |

Of the accounts' gain from tight columns, times in whole seconds give about 290 bytes, and the keys' line, the tails' ends and the repeated lengths the rest. One payment would spoil the first, so
rows that are not round, or far larger than the others, go in a second, sparse column. Packing a leaf takes 35% longer, and unpacking is the same.

| Question | Decision | Why |
|---|---|---|
| How does a packer know the cluster's version? | It does not. The page's header has a mark, which only a record of version 6 sets | Pages are packed by the store, the pool, lenders, copies and backups. A mark that follows the log is right in all of them. Old leaves get it at a split or an update |
| Where do shared tables live? | In a fixed array, for the life of the process | Readers take no lock. A tree keeps its table until a new one does 6% better, so there are few. The name has a hash, so one that leaked would be refused |
| More symbols, now that they are shared? | No | Halving the threshold saved 90 bytes in the pool, and cost 195 on disk |
| More rows in a leaf than fit unpacked? | No; not built | Only about 450 bytes of a leaf are fixed, with its frame. Twice the rows would save 8% by arithmetic, for a second size of page in every record, split and scan |
| A balance as its distance from the opening one | No | It would save 7 bits, and less with each payment |

**Wrong guess: a table that does as well as ever is good.** The first sample is of a young tree, and its table was kept for good. That made leaves 8% larger. A table must now also hold its own against a later one.

## Staying so

| The page servers' load, scaled to 40,000 commits a second | Minute 3 | Minute 30 |
|---|---:|---:|
| Like 2 × 7 GB, with all three changes below | 0.084 | 0.204 |
| But queues take a quarter of the pool, as before | 0.084 | 0.337 |
| But overlays are folded in at a half, not an eighth | 0.083 | 0.263 |
| But stamps never settle | 0.082 | 0.215 |
| Like 2 × 8 GB, with all three | 0.065 | 0.093 |
| Like 2 × 13 GB | 0.027 | 0.053 |

**By these figures alone the target of 1.2 is missed at every size.** The logs and the dump add about 0.3 to each at full size, and do not age. With that, by arithmetic, the ratio is 1.08 at the two larger sizes and 1.3 at the smallest.
At the larger sizes the growth is mostly merging, which has not begun in minute 3. The data also grows by 13% of its transfers meanwhile.

**Wrong guess: stamps are the main cause.** After 30 minutes only a fifth of the rows have changed, and settling is within the noise. By arithmetic it saves a quarter of a leaf once all have, which was not run.
The queues mattered most. Our first runs hid that: with checkpoints at their usual pace, a scaled-down run keeps its changes in the frames and never fills a queue.

Replay leaves an update pending in the overlay, in 40 bytes where the row took 100. A fold remakes only the columns that changed. Neither was measured by itself.

### Settling stamps

| Option | Verdict |
|---|---|
| Each node clears by its own floor as it packs | Unsafe. A writer reads the floor, a higher one is logged, and its record then keeps a base that a replica has cleared. And a lender's floor may be ahead of its borrower's snapshot, with nothing in the page to say so |
| Cleanup logs a record for each leaf | The primary would borrow every changed leaf a second time |
| Code `previous` by the writer, and lose nothing | Lanes and uneven rates leave about 20 of its 31 bits, by estimate |
| **One update in eight carries the floor, as its leaf's mark** | Half a byte of log for an update. All nodes have the same mark at the same position, and fingerprints treat stamps below it as settled |

The mark stays below stranded writers, whom the floor passes. Each of these fails a test when it is taken out: that limit, the floor's, and the fingerprint's rule.

### `xmin`

It must change with every update of a row and with nothing else. If settling zeroed the writer, a client could read zero, miss another's update, and match zero again. So **`xmin` is the stamp's writer, and settling
keeps that,** for about 27 of the 86 bits. A count of updates would be shorter, but starts again when a key is deleted and inserted. The side tree's mover keeps the writer too, and row locks never touch it.

Two older things still zero a writer, and **must change before the column is added**:

- `extend_chain` logs a replaced stamp below the floor with no writer. So a rollback restores zero, and an old snapshot reads it. Keeping it costs about 4 bytes a version, and new short forms of record.
- `Builder` gives every row of a rewritten table the writer zero. It should give the rewrite's own ID, as PostgreSQL does.

A scan that reads `xmin` must also set `Wanted::has_stamps`, and cannot use stripes.

## CPU

Two runs each, in turn, on three shared cores: 3 million accounts with `profile`, all cached on the page servers, and replicas of 100 MB. The second column has every change since 0.5.0, not only these.

| µs of CPU | 0.5.0 | With these |
|---|---|---|
| A summary: page servers | 1,019, 981 | 175, 125 |
| A summary: its replica | 2,013, 1,900 | 1,263, 1,063 |
| A report of the mix: both | 261, 270 | 204, 134 |
| A payment: the primary | 117, 143 | 152, 142 |
| And the kB lent for a summary | 342, 347 | 92, 91 |

So a report took 0.78 and 0.50 of its CPU, against a target of 0.6, and the runs are too noisy to say more. **A payment's target of 0.75 is missed.** The changes were not timed one by one:

| Change | What the profile had shown |
|---|---|
| A short `char(n)` is stored first, and the packer ends the head where all rows say that it ends | Half of a page server's time for a summary was decoding |
| A loan that wants no tail reads only its columns, in place | Then copying the leaf and measuring its rows were 27% |
| The borrower takes such a code as one word | 8% of a replica's time for a summary |
| A trimming that cannot pay is seen before anything is decoded | 4% of a page server's time for a dump |
| A large overlay is folded in before its leaf is lent | Loans had grown by 70% after 30 minutes. With this and folding at an eighth, by 20% |

Making `char(3)` a fixed column was no option, since three characters can take twelve bytes.

What is left of the mix is flat: no function has 4%. The kernel has 40% on a replica and over half on a page server, mostly to wake the threads that carry loans and log. That share is too high on an overloaded machine, and
[at full size](where-the-time-goes.md) it is nearer a third. A replica with only 48 MB spends a third of a grouping in page faults, since it gives freed memory back at once. With 256 MB it spends none.

Not tried: prefetching across the lookups of one message, letting workers send their own questions, and the three allocations of each loan. Nothing here shortens a payment.
