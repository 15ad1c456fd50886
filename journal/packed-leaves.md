# Using a leaf as it is stored

## Problem

A leaf had two forms, and only the large one could be used. At ten times the memory a transaction cost the primary 121 µs and
1.65 reads, and a third of that was unpacking, applying queues and packing again. Misses were two thirds of a report's CPU.
An index leaf took 1.4 kB on disk and 16 KiB in the cache.

## Method

One standalone node with two workers on two cores, 16.8 million accounts and `memory = "410MB"`, which is ten times. The night's
pipelined writes from 128 clients, and then its reports from 32. CPU is from `/proc/*/schedstat`, and reads from `baton_counters`.
The machine was shared and overloaded, the runs were not in turn, and each is one run. **Trust the reads; CPU moves by 10% or more.**
So the tables give the workers' CPU alone: the log writer's went from 4 to 47 µs with the disk's load, in either version.

| Writes, for a transaction | Workers, µs | Reads before merging | Reads with merging | A merge, µs |
|---|---|---|---|---|
| 0.3.0 | 99 to 117 | 1.55 | not run; 1.65 in the profile above | 61 |
| Packed leaves with an overlay | 72 to 98; 85 to 94 with merging | 1.14 to 1.19 | 1.34 | 105 to 115 |
| And pending changes, and kept tails | 67 to 82; 77 to 100 with merging | 1.13 to 1.17 | 1.32 | 35 to 46 |

| Reports | The mix, µs | Its reads | A statement, µs | Its reads | A range summary, µs |
|---|---|---|---|---|---|
| 0.3.0 | 613 to 654 | 19.4 to 22 | 295 to 309 | 9.4 to 9.8 | 5,940 to 6,110 |
| Packed leaves, narrow scans | 511 to 540 | 18.5 to 19 | 220 | 8.3 | 4,830 to 5,380 |
| And the steps since, with the row cache | 335 to 433 | 13.3 to 15.2 | 119 to 125 | 3.3 | 4,110 to 4,330 |

Reports' reads include the merger's, up to 2.2 in the mix and 1.4 in a statement. They followed 0.5 million transactions in the
first row, and 0.8 to 0.9 million in the others, which makes statements longer there. The last row's program also had
that day's other work on the executor and the queues, and so did the run before merging in the last row of writes.

Summing a column from disk went from 302 to 338 ns a row to 169 to 188, with the first step. What is left of a leaf's 14 µs is
spread thin: the kernel 3.3, decoding 2.2, copying into the pool 1.6, the checksum 1.2, and descents, stamps and the executor.

The targets were 0.65 of the CPU and 1.2 reads for a transaction, 0.55 for reports, and a fifth for the sum. **These steps alone
miss all four**, with about 0.72, 1.32, 0.63 and 0.55.

## The format

Real leaves, warm, best of seven rounds. Each cell is accounts, transfers, index.

| | Bytes a row | One row, µs | All rows, µs | Packing, µs |
|---|---|---|---|---|
| Format 3: byte columns, LZ4 | 92, 26.4, 5.1 | 4.9, 3.6, 0.9, with the checksum | 8.4, 6.2, 2.8 | 43 for accounts |
| Fields in bits, and symbols | 86, 23.1, 4.8 | 0.8, 0.6, 0.4 | 13.2, 8.7, 2.8 | 97, 40, 11 |
| Decoding eight codes at once, encoding four rows | the same | the same | 8.9, 9.2, 2.8 to 4.4 | 61, 38, 11 to 15 |

Format 3's first and last cells are from the earlier profile. One column of an accounts leaf takes 1.7 µs, and the range summary's
three take 5.3, since its `char(3)` lies behind another text. The night's pages take 2,003 MB where they took 2,162.

| Question | Decision | Why |
|---|---|---|
| How does a leaf know its columns? | Runs of bytes that differ become fields | Rows of several layouts share a leaf, and `tree` knows no schema. A row has about 15 fields where it had 70 byte columns |
| Text | Symbols (FSST), stored in each leaf | LZ4 must decode the leaf to give one row. Huffman codes would be as small, but by estimate five times slower to decode |
| A dictionary for each table | No; not built | The profile gave 75 bytes an account against 86. But a page would no longer stand alone in a repair, a loan or a backup. Only the search for symbols is shared, in memory |
| Least and greatest values | Each field's least and width bound them, in the leaf only | To skip a read they must be in the parent, which every update would then have to change. No scan uses them yet |
| A wider stamp | No | Its width costs nothing when packed. In a whole page it would change when leaves split, and old log names slots |
| Records that name keys | No | The overlay keeps slots and free space exactly, so every record and queue stays valid. Index inserts that read nothing would need them, once an index outgrows memory |

A string unlike its neighbours is stored as it is. That bounds its growth at a byte, and was prompted by the tests that find a
page by a marker in its file.

## The pool

| Option | Verdict |
|---|---|
| A second cache of stored bytes, with the queues as its overlay | Unsaved changes need a frame anyway, and each lookup would take its slice's mutex |
| Small frames beside large ones, and a page moves between them | `BROKEN_NEW_FRAME` in the model: a checkpoint misses a page that moves behind its sweep |
| A ring of packed pages | By arithmetic it turns over every two seconds, and copies its hot four fifths each time |
| Epochs or hazard pointers | Not needed. Memory is never unmapped, and the decoder stays in bounds on any bytes |
| **A frame is a header, with a block or two pieces** | Claim, dirty flag and list stay as they were. It costs 3.7% of the pool, and one more load on the way to a cached page, which was not timed |

Credit in the clock grows with a frame's density. That, and not the packing of accounts, is what saves reads: the index stays in memory.

**Wrong guess: applying a queue is cheap.** Each change decoded its row, a dozen for each miss. Now a row's only change stays
pending until the row is read.

**Wrong guess: symbols pack as fast as LZ4.** Each match waits for the last, and a merge went from 61 to 105 µs. A leaf whose
changes touch only numbers now keeps its coded text.

## Hot rows

| For | Built | Why |
|---|---|---|
| Batches of lookups | Yes: rows by key, in scratch pages of the pool | A statement's reads fell from 8.3 to 3.3. Under full writes expect less: by arithmetic 27 of a statement's 50 payers are then new to a replica |
| Writers | No | By arithmetic it saves 0.07 read here, since the index already fits and the payer is uniform. Part of a leaf cannot be written whole, so a full list or queue would have no way out |

The merger's own reads are 0.1 of the 1.32. Writing a page with a long queue as it is evicted would need none, and is the next
step. After it: scans that decode from the read's buffer and leave the pool alone, and converting old pages that are never written.

## Two bugs that reached main

- **An overlay outgrew its limit.** Its piece of memory could be larger than 8 KiB, and the test for room came before the test of the
  limit. Scans and loans then cut their copies short, and gave wrong rows. The seeded history caught it in one run of ten, as the
  evictor's timing varied, and so did the history checker at 32MB. It had passed the few runs before landing. Growth now has a `CHECK`.
- **Repacking kept a stale base.** A stamp has none if its value is empty, and a value with no byte in the head looked empty. It was found by
  reading, while hunting the first.
