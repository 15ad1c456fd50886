# Lending rows and columns

## Problem

At a tenth of 100 GB, twelve replicas made 9,900 reports a second where the night needs 20,000. A range summary borrowed 1.6 MB to use
0.2, and a statement a leaf of 7 kB for each row. All those leaves passed through the replica's pool, and pushed out its cache of rows.

## Method

20 million accounts on two page servers, and a replica with 400 MB, all on four cores of a loaded Xeon. Each kind of work ran alone for 4 s, once.
CPU is from `/proc/*/schedstat`, and bytes from the sockets. **Trust the bytes; CPU moves by a tenth or more.**

| µs on the borrower + on the servers; kB | Whole leaves | Excerpts, in batches | And shared messages |
|---|---|---|---|
| A statement | 136 + 36; 16 | 101 + 27; 1.0 | 45 + 9; 0.8 |
| A range summary | 6,100 + 1,850; 1,576 | 3,620 + 2,360; 393 | 2,460 + 1,440; 386 |
| A dumped MB | 3,910 + 640; 455 | 3,490 + 710; 481 | 2,510 + 650; 463 |
| A write transaction | 92 + 32; 8.1 | Not comparable | 73 + 17; 7.9 |

The last column had a quieter machine, fewer earlier payments, and that hour's other work on the executor and the pool. Its summary leaves out 1,100 µs in which the servers
packed freshly loaded leaves. What shared messages gained by themselves shows in the threads that carry them: 41 µs became 7 for a statement, and 27 became 15 for a
write. A statement's packets fell from 0.97 to 0.04, and a write's from 0.58 to 0.28. A third of a summary's bytes are the tenth of its leaves that missed three times, which is rare at full size.

With 41 million accounts on 32 quiet cores, and before messages were shared, 20,000 writes a second ran beside 22,700 reports with a p99 of 359 ms, and a dump of 550 MB/s. Lag's p99 was 39 ms. Only the
writers' p99 missed, at 30 to 60 ms, while they shared cores with the report clients. That is one run.

## What was built

| Option | Verdict |
|---|---|
| Part of a leaf as a third form in the pool | Replay, splits, eviction and every reader would have to know of it |
| Run the filter and the sums on the page server | Fewest bytes, but a page server knows no schema, and its CPU is what writers wait for |
| **An excerpt: a reader's own copy, which never enters the pool** | A scan already works on such copies, and their stamps and fences say whether they are good. Replay need not know |

- **A row** comes with its stamp, and goes into the row cache if nothing has changed its leaf meanwhile.
- **Columns** come as a packed leaf with fewer fields, so there is no second decoder. Its tails are cut to the wanted text. They overlap, so the text in front of that takes no room.
- **A loan** has up to 16 neighbouring leaves, and a batch of loans wakes the sender once. Before, it woke at the first question and preempted the asker, so 214 leaves took 61 packets. Now they take 17.
- **A leaf enters the pool at its third recent miss,** or while the pool has room. So a table that fits still ends up cached, and a dump displaces nothing.
- **Questions wait for company,** 0.2 ms after the last message on a primary and 1 ms on a replica, but only while others are unanswered.
- The threads that carry a primary's loans go before queries.

**Wrong guess: the bytes were the cost.** A leaf of a range summary cost 35 µs, and copying it only 5 of those. Wake-ups, the pool and each loan's bookkeeping took 19.
Trimming moves the decoding of text to the page server, whose CPU for a summary therefore did not fall.

## Losing machines

`bench/run_peak.py --page-servers` once, with 3 million accounts and 200 MB a node. Ten nodes shared three cores of a loaded machine, so these only show that nothing stalls.

| | |
|---|---|
| A wiped server is rebuilt | 71% of the unthrottled rate. A rebuild takes 1.2 cores, which explains that, so it is not paced |
| A server's disk and link get 15 ms slower | The rate and p99 never left their targets, with the choice of copies as it was |
| The primary is killed | Nine tenths of the offered rate after 1.25 s |

Later, once, on 32 quiet cores with 5 million accounts and 400 MB a node, and with writers borrowing parts: 96% of 36,800 a second for the 5 s of a
rebuild, and nine tenths of 20,000 a second 0.25 s after the primary was killed.

## A writer's rows

A payment borrowed whole leaves, 8 kB in all, so 40,000 a second needed 330 MB/s. A writer needs a frame, whose latch decides who holds the row, so this is the third form after all.

| Option | Verdict |
|---|---|
| The packed leaf with only its keys and lengths, and the row in its overlay | Not built. 600 bytes, which the lender would have to pack |
| **Only an overlay, with the leaf's header, a range of keys and its first slot** | About 300 bytes. The code that changes a packed leaf changes it too |
| To get the rest: wait until its changes are saved, evict it, and borrow again | Not built. A hot row is never all saved, and no scan could pass while the voters are away |
| **Borrow any copy, and put the part's range in place of the copy's** | Nothing outside the range can have changed |

What had stood in the way was that a packed leaf is unpacked under its latch when its overlay outgrows its memory, and cannot wait for a page server there.
A part moves to a whole block instead, and is given to a writer only while the largest change would still fit.

A second key in the same leaf replaces a saved part, and the third recent miss takes the leaf. With 4 million accounts and 128 MB, a transaction
borrowed **553 bytes**, in 1.6 loans, of which one in a hundred was a whole leaf.

| 110 million accounts, a 10 GB primary, 48 s of the night at 20,000 a second, one run each | Whole leaves | Parts |
|---|---|---|
| MB/s into the primary, at the start and at the end | 176 and 94 | 12 and 34 |
| Loans a transaction, at the end | 0.84 | 1.37 |
| The workers' cores, at the end | 3.0 | 3.2 |

There the pool could hold half the accounts, so whole leaves began to save loans, and more and more leaves reached their third miss. **Parts save bytes, and no CPU on one machine,** where a loan's cost is its wake-ups.

## Old versions

A sum over 500,000 accounts took over 60 s on a replica with 64 MB, under a snapshot 20 s old, and 0.8 s under a new one. Most rows had changed, and the snapshot was
too young for their bases to be placed together. So each step back borrowed 16 kB for about 60 bytes, a leaf's rows were all that shared a round trip, and a link had its own.

| Seconds, once each, on four cores of a loaded machine | Beside unthrottled writers | After they stop |
|---|---|---|
| Before | Over 60 | Not run |
| Borrow single versions, for the walks of 16 leaves together. A step that lacks one gives up, and starts again when it has come | 24 to 29 | 10.9 |
| And no pause for company while the same eight tasks do all the asking | 18 | 4.1 |

The last row's run had a fifth to two fifths fewer versions to borrow, so it overstates its gain. Having the lender follow a chain was not built, since a chain's pages lie in different shards.
The first try at repeating it, with the night's payments, took 0.9 s: the replica's cache probably held those versions.

## At full size

One `bench/run_night.py --size 100gb --rate 20000` at `92e4f7ec`, on a quiet 32-core machine, with every answer right. Loading took 455 s and
indexing 156, with 68 GB of log and 20 cores idle. It made 22,400 reports a second at a p99 of 364 ms, dumped 550 MB/s, and lagged 39 ms.
The writers' p99 was 5.3 and 5.1 ms in the last two minutes, but 1,813 in the first: they fell behind between 10 and 30 s. The cause was
not traced. The primary used 235 µs a transaction.

At `f976d88e` it ran again, sampled each second. **The backlog did not come back, and its cause is still unknown.** It had not shown with 110 million accounts either, with parts or without.
One guess, that the page servers' caches fill then, was wrong: they missed nothing. But reports fell to 13,300 a second on 12.3 cores, and lag's p99 rose to 192 ms.
That was not traced. The host took 0.9 cores on average. Also new were aggregates that spread over replicas, packed inner nodes, and a sender that pauses after a message instead of before it.

Writes alone made 44,500 a second, at 152 µs of the primary's CPU each, and 46,000 with 110 million accounts before wake-ups were batched. So that change shows no gain.
The workers ran on 5.6 of the eight cores and waited for one 1.8 s each second. A page server's lending took 0.3 cores.
