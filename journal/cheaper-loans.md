# Why the night's reports slowed, and cheaper loans

## Problem

At 100 GB on disk, reports fell from 27,700 to 17,000 a second over six runs on the same data, and the slowest replica took twice the middle one's time.
We guessed at loosened leaves, queued index changes, old versions and the dump's workers.

## What it was

Full-size runs of `6885fb78` on a 32-core EPYC gave profiles and counters after 0.5 and after 7 million transactions. The host took 1.7 and 2.6 cores in them.

| | Fresh | Aged |
|---|---:|---:|
| Reports a second, while payments ran | 17,300 | 14,500 |
| Rows borrowed for a statement, estimated from all excerpts | 11 | 20 |
| With no writers: a statement's CPU, µs, and its excerpts | 134; 2.7 | 155; 8.8 |
| A range summary's | 973; 118 | 1,224; 118 |
| Of the replicas' 12 cores: workers, with the dump | 6.1 | 6.3 |
| Replay | 2.8 | 2.6 |
| Taking the log, writing it, and checkpoints | 1.1 | 1.0 |
| The threads that carry loans | 1.4 | 1.35 |
| Eviction | 0.2 | 0.3 to 0.45 |

Three things were mixed up in the first figures.

- **Short runs flatter.** pgbench spends 5 s logging its writers in, and meanwhile reports run at 40,000 to 65,000 a second. That adds about 3,500 to a run of 45 s, and 1,000 to one of 180.
- **Statements grow.** The loaded transfers are spread evenly, one to an account. Payments go to the accounts that statements ask about, so ever more statements have their 50 rows,
  by the logarithm of the payments so far. Between two looks at an account on one replica it gets about 27 payments, so most of its rows are new there, and each payer is a loan. No cache helps, and no layout. Only a cheaper loan does.
- **The slowest replicas are the two voters,** which also sync every batch of log, confirm replies and relay. They answer 0.7 of the others' reports, and 0.4 of a borrowing replica's. The dump is spread evenly.

None of the four guesses showed in the profiles, which were nearly the same. What stood out was that workers had only half of the replicas' cores.

## Changes

| | By itself |
|---|---|
| [Borrowing replicas](../docs/borrowing-replicas.md), with their cheaper replay | Replay fell from 2.7 cores to 1.6 |
| Questions gather for up to six pauses, not three | Two runs of each, with 60 million accounts. The primary's two threads for loans fell from 0.44 cores to 0.28, the replicas' from 1.43 to 1.11, and the lenders' from 2.0 to 1.7. A loan takes the primary 1.1 ms, not 0.6 |
| The loans of one request share one allocation and one timer | Not measured alone. They had three allocations and a tree node each |
| The asker's thread is woken after the lock is released | Not measured alone. It took the core, found the lock held, and gave the core back: 5% of a lone dump's profile |
| A scan's next loans reuse its last ones' buffers | Not measured alone. One thread took each large answer's memory from the kernel, and another returned it: 5 to 8% of that profile |
| A loan that is already answered reads no clock | Not measured alone |

Together, at full size: 28,200 reports a second over 180 s, with workers on 7.9 cores and loans' threads on 0.9. The last 30 s were the quickest with payments, at 32,000.
That host took 0.8 cores, against 3.3 in the run of 150 s that gave 16,200, so the gain is less than those two figures suggest.

| Not done | Why |
|---|---|
| One loan for many rows | It needs a new message, and the rows lie in all shards. Asking and hearing are now 5% of a replica |
| Asking for all of a join's rows before waiting | We thought that it went 16 at a time. It already goes 64 |
| Workers that send their own questions | Eight workers would send eight times the messages |
| No row cache on a borrower | It costs 4 to 5% of a replica, and spares half of the loans of rows |

## With 24 GB

With 8 GB for each page server, reports ran at 7,000 to 10,000 a second for the first 30 to 40 s of a run, and then at 18,000 to 20,000, while the host took 1.7 to 3 cores.
The slow time is the cache being put right. A read from disk costs a page server about 90 µs, so its five cores are full at 25,000 reads a second, with the disk's load under a half.

A restart lost an eighth of the cache, since reloading stopped when the pool was "nearly full". A summary reads 118 leaves, so nearly every one then waited for the disk.
Reloading now goes on to 31/32, which gave a small node 8,000 and 8,200 pages in place of 7,200 and 7,100. It was not measured at full size. The first run after a load still starts with the wrong pages.

## Counted against 0.5.0

On a shared machine that was overloaded, so only counts mean much. Reads are the node's own requests at the block layer.

`bench/run_night.py --size small --replicas 0 --accounts 8400000 --memory 205MB --rate 800,800,800 --seconds 30 --clients 20 --sessions 40 --report-rate 400 --dump-workers 1 --dump-mb-s 11`:

| A full copy at ten times its memory | 0.5.0 | Now | Ratio | Target |
|---|---|---|---|---|
| Reads a second | 3,057, 3,199, 3,040 | 1,714, 1,698, 1,641 | 0.54 | 0.6 |
| MB a second | 58.7, 62.9, 58.8 | 24.6, 24.6, 23.4 | **0.40** | 0.35 |

By arithmetic a fifth of those bytes is the padding of single leaves to blocks of 4 kB. Reading by sectors would meet the target, but [was no quicker](cpu-of-a-payment.md#fewer-reads-for-payees), so it was not built then. [It has been since](cheaper-reports.md#reading-by-sectors).

A cached dump takes about **1.2** of 0.5.0's CPU, where the target is 1.15. That is from two profiles, measured against the printing of rows, which is the same in both.
Half of the difference is reading the side tree. Nothing was changed for it.

**A report of the mix on page servers.** A cluster of each release ran side by side on the same four cores, with 8 million accounts, replicas of 128 MB, 500 transactions a second and no dump.
Three runs of 15 s. The replay is counted in, which flatters the release that answers more, and 0.5.0's servers still read a little from disk.

| µs of CPU | 0.5.0 | Now | Ratios | Target |
|---|---|---|---|---|
| Replicas and page servers | 580, 541, 570 | 349, 310, 337 | 0.60, 0.57, 0.59 | 0.6 |
| Replicas alone | 386, 368, 399 | 272, 249, 269 | **0.70, 0.68, 0.67** | |

## The disk's load as the data ages

`--size 5gb-on-disk`, for 45 s after another 45 had settled the caches. Payments alone did most of the ageing, with no snapshot held. One run of each.

| The page servers | After 0.4 million transactions, like minute 3 | After 3.6 million, like minute 30 | Ratio |
|---|---:|---:|---:|
| Reads a second, and their MB | 167; 9.0 | 344; 11.0 | |
| MB written a second | 1.2 | 1.2 | |
| Their load, times 20, without write requests | 0.133 | 0.174 | **1.31** |
| With the full size's logs, by arithmetic | 0.24 | 0.28 | 1.17 |

The target of 1.2 is for the whole disk. The growth is probably statements' lookups of transfers, of which there are more, and ever older.
