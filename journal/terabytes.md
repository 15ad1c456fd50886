# What stood between 100 GB and 3 TB

Nothing here was run at 3 TB. Each limit was shown on a small database with the same proportions, on a busy shared machine, so the
figures are counts from single runs and not rates.

## Queued changes

At 3 TB a payment queues about 65 bytes, in 2.2 changes. A page that is written with twice its share of the queues' memory costs
65 / (2 × share) writes a payment, so the share is all that matters. It was capped at 4 GiB, or 20 bytes a page, and a change took a chunk of 64.

| Option | Verdict |
|---|---|
| Smaller chunks for each page | Not built. With 32 bytes, links, half-empty chunks and headers take 22 of the 47 bytes that a page has on 64 GB |
| An exact piece for each page | Not built. Sizes drift, so it needs compaction and a pointer back from each piece |
| **Eight pages share a chain of 128-byte chunks** | Kept. It wastes 8 bytes a page and 3%. A miss walks its neighbours' changes too, so the share stops at 256 bytes |
| Queues stored on disk, a block for each 128 pages | Not built. Most misses would read twice: 1.3 more reads a payment, to save at most 0.3 reads and 0.3 writes. It would pay on a replica with no readers |
| Each change stored as its difference from another | Not built. A quarter smaller, by counting bytes. This is the next step |

`bench/time_merging.py`, 6 million accounts, for each transaction once the queues were full:

| Stands for 3 TB on | `memory` | Pages written before | After | Pages read before | After |
|---|---|---|---|---|---|
| 256 GB | 139MB | 0.22 | 0.11 | 1.94 | 1.67 |
| 64 GB | 53MB | 0.79 | 0.34 | 2.74 | 2.51 |
| 32 GB | 32MB | 1.20 | 0.59 | 3.52 | 3.95 |

"Before" flatters 0.3.0, since its cap does not show at this size: with it the first two rows would be about 1.2. "After" has packed leaves in the
pool too, which account for the fewer reads. Letting queues take half of the pool and packing them were measured only together. By arithmetic the
first halves the writes. In the last row it costs reads, since the inner nodes no longer fit.

Merging the longest eighth in place of all above the mean, from 93% full in place of 88%, took the last row from 0.63 to 0.59. I had expected a fifth.
Merges rose from 0.54 to 0.56, and the gain was all in other writes, which may only be that the index had finished splitting. So it is not shown to gain anything.

The first runs seemed to miss by half. The benchmark had forgotten the 24 MB that a small node sets aside, and so stood for 32 GB.

A synchronous replica at the second row (`--replica --accounts 4000000`) wrote 0.29 pages and took 60 to 67 µs of CPU for a transaction, at 4,000 a second.
Four cores would make that 60,000 a second. But on a quiet machine (`--replica --transactions 600000 --steps 4`) it made 63,000, 53,000, 45,000 and 41,000, on only 1.4 cores.
By then it read 0.13 pages a transaction beside the merger's, and replay waits for each of those. I took them for open pages of old versions, which the merger's
loads had pushed out. So the merger now frees what it has loaded, and a small pool has twice as many helpers. In a recovery of 1.3 million transactions, the two together
cut pages written from 0.39 to 0.37, and left the CPU as it was.

But the extra reads stayed, and their cause was the benchmark. Its primary kept 1 GB, and so opened about as many pages of old versions as the replica's whole cache could hold. At full size they take at
most 16 MB. With both nodes in proportion, and 3.5 million accounts, reads fell from 0.53 to 0.32 and CPU from about 33 µs to 16. With 4 million, four steps of 600,000 made
92,000, 86,000, 38,000 and 80,000 a second, on four cores of a busy machine. A replica of under 100 MB behind a large primary still pays for those reads.

Both set-ups then ran in turn on a quiet machine, with 6 million accounts. Neither reached its final check of the books within the time allowed.

| The primary has | Four steps, a second | The last one's pages written | Read | CPU, µs |
|---|---|---|---|---|
| 65 MB, as the replica | 126,000, 107,000, 104,000, 113,000 | 0.40 | 0.45 | 22 |
| 1 GB | 41,000, 34,000, 42,000, 36,000 | 0.59 | 0.57 | 37 |

The first is the fair model, since open pages of versions do not grow with the data. They are most of the second replica's cache, and under a thousandth of a real one's.

One thread merges until the queues are 93.5% full, and another joins at each further half percent. What the helpers gain was not measured by itself.

## What a merge costs

A replica at the second row took 29 µs a transaction on a quiet machine, and its merger 45% of that, or 46 µs a page. A merge unpacked the heads of all rows
and packed them again, to change six fields in five rows.

| Option | Verdict |
|---|---|
| **Copy the columns that have not changed, and make the others from the old ones** | Kept. With it came a search for a field's range that does not branch. Together they took repacking from 14 µs a page to 6, by profiles of different runs |
| Patch the bits in place when the new numbers fit | Not built. Writers' IDs only rise, so the least would never move, and columns would widen for good |

The rest is the kernel, copies into cold memory, and index leaves with inserts, which are still packed whole.

## Inner nodes

At fifty times the memory, descents took a ninth of a standalone node's CPU, mostly to unpack inner nodes. A changed index leaf earned 64 turns of the clock and an
inner node 2. With the same credit for both, reads fell from 2.26 to 2.07 a transaction. Less credit for changed leaves gave 2.12 and 1.96 in two settings, on data that
grew between the runs, so that was left alone.

That was not enough. In the whole night at fifty times on thirteen machines, a report took 9 reads at first and 33 once the queues had filled. By arithmetic, of a pool of
266 MB the queues had 133, hot rows 33 and inner nodes over 72, which left next to nothing for leaves.

| Option | Verdict |
|---|---|
| Smaller queues on a replica that has readers | Not built. Halving them doubles writes that were already 90 MB/s |
| Keep inner nodes packed, and unpack one for each use | Not built. It saves the read but not the CPU |
| **Search the parents of leaves as they are packed** | Kept. They are unpacked for a change or a long scan, so they need no overlay |

With 21 million accounts and 125 MB on a standalone node, 42 report sessions, 1,000 writes a second and an old snapshot, one run of each on a busy machine:

| For a report | Pages read | Of those, not for long scans | Hits among hot rows | CPU, µs |
|---|---|---|---|---|
| Whole | 38.3 | 26.8 | 7.4 | 1,616 |
| Packed | 21.5 | 9.5 | 15.1 | 617 |

The writers' share is in both, and is larger in the first, which made fewer reports: about 5 reads against 1.

Replay needs no inner node, so a voter without readers had none. It now follows every seventeenth write to an absent leaf down the cached nodes, and asks for the first that is
missing. By arithmetic, 3 TB's are then in memory within a few minutes. What that gains after a failover has not been measured. Its reads could outlast the replay thread,
whose end then ran their callbacks on thread-local objects that were gone; repeating the new test found that.

## Maps

A checkpoint stored each changed page of a map twice, and 34 scattered writes change most of a slice's 32.

| Option | Written for 34,000 pages in 1,024 slices |
|---|---|
| Whole pages, as before | 1,079 MB |
| One page of amendments, rewritten each time | 40 to 56 MB once it is full, by arithmetic |
| **Amendments are appended, and the last block is rewritten until it is full** | 9.5 MB in each of the first four. Storing the maps again after 6,000 to 13,000 amendments adds 3 to 5 MB on average, by arithmetic |
| One journal for all slices | Not built. It would save a block for each slice, and need its own cleaning, mending and accounting of room |

Each slice has its own threshold, or all would store their maps in the same checkpoint. The checkpoint file listed every page of every journal, which
would have been 100 MB with the larger queues, so each 64 are now listed in a page of their own. Sixteen threads load and commit slices, and a slice's pages are
read in one batch. A start with those maps went from 48 s to 0.5 s, though the two were measured with different padding and load.

A start still reads every journal, and full queues at 740 GB have 32 GB of those.

| Option | Verdict |
|---|---|
| **Stream them on up to 32 threads, each of which takes memory a slab at a time** | Kept. An eighth of that size took 2.7 s and 14 s of CPU. The old way was not timed |
| Load a slice's journal when it is first needed | Not built. The node would open in a second, but recovery and the first requests touch every slice, and would wait for as long |
| An index from page to journal item | Not built. It would serve at once, at several reads for each miss. It needs a new format, and is the way to 5 s. [Bundles](stored-queues.md) later did this at one more read |
| Smaller queues | A quarter of the size would nearly quadruple page writes |

## Log for a member that is away

The hold on its log ended with its 60 s lease on old versions, and a copy's source held log for only 30 s while the receiver opened it. The primary now holds
log for every member. Longer timeouts would only have moved the size at which a copy repeats for ever. The limit is half of what a slot may keep, so that this log
gives way first, and at most the size of a copy. A new primary does not know where an absent member stopped, and keeps as much as it may.

## Hot rows under a younger snapshot

An anchor linked to the one before only if the 16 versions between them were in memory, and each failure cut off all earlier links.

| Option | |
|---|---|
| Read those versions from the disk | With the leaf latched, or else one more read for every write |
| Make a base at each failure | The oldest snapshot would need a read for each |
| The last anchor's address in the stamp | Every row would grow |
| **Remember each hot row's last anchor** | Kept. It is found by the address of the row's newest version, so a rollback needs no care |

A row that changes too seldom to keep its place, and whose versions leave memory, is still read one version at a time. A walk now obeys cancels.
In the test, a snapshot 700 changes back read 699 versions without the remembered anchors, and reads under 100 with them.

A base is renewed once 16 GiB of versions lie after it, which had never been run. With the limit lowered to 3 pages every answer was right, but the oldest snapshot followed
the renewed base's links and read 28 versions for 11 bases. It now goes from base to base. `bench/time_long_snapshot.py` has since passed the real limit once, with 19 GiB. Every answer was right, and 200 hot rows
took at most 5 ms for the oldest snapshot and 44 for a younger one, on either side of it. The 879 MB of files were gone 3 s after the snapshots.

## Smaller things

- The search for a free page passes over groups that it has found full, and after a start reads up to 64 maps at once. Not measured.
- An estimate of a range's entries follows both of its ends, and samples up to eight paths between them. One path had stood for the whole tree.
  Two tables of 4.0 and 4.05 million rows were estimated at 4.09 and 4.33.
- `baton check` and a copy read neighbouring pages in one request, also those with queues. Four sessions checked 716 MB of pages in 0.7 s, which `dd`
  read in 0.42. [Checks](long-work.md) and [copies](copies-that-resume.md) have their own pages.
- A start takes the maps' memory out of the pool, and [later slices do too](bugs/uncounted-memory.md).
- A checkpoint still writes two blocks for each slice that has changed: 39 MB at 3 TB, and by arithmetic 130 at 10.

## Replay behind reports

On thirteen machines at ten times the memory, each replica read 55,000 pages a second for reports, and one's lag had a p99 of 1.3 s. The disk's budget followed
only syncs that a commit awaited. It now follows lag too. One limit for both would have slowed the merger's writes, for which replay waits, so this one is for sessions alone.
**What it gains has not been measured.**

In a small night on saturated cores, lag's p99 was 38 ms, while 0.06% of replay's batches took over 10. So most of it is not replay's own work. In 4 s, replay waited 12 ms for its commonest read,
and 130 ms at a slice's lock and the pool's, most likely for holders that had lost their core. The longest such wait was 20 ms.

## Index inserts that read nothing

A first trial logs such an insert with its key and no slot, and queues it beside the absent leaf while it holds the parent's latch. A byte for each
page says how much room the leaf had when it was last written. With 12 million accounts and 82 MB, in turn, the last two steps of each run:

| For a transaction | Pages read | Written | CPU, µs |
|---|---|---|---|
| As it is | 2.31; 2.46, 2.43 | 0.36 to 0.37 | 111; 116, 119 |
| The trial | 1.81, 1.74; 1.78, 1.65 | 0.37 to 0.41 | 102, 98; 95, 110 |

The first run's earlier step is left out, since its queues were not full. So it saves a quarter of the reads and an eighth of the CPU, on a busy machine. The trial is not safe: it
queues changes before they are saved, and overlooks a tombstone with the same key.

| Where an unsaved insert waits | Verdict |
|---|---|
| In the queue, as in the trial | Journals, copies, backups and a deposed primary's cache would each have to keep it out |
| In a frame that has no page yet | Every reader would meet a third form of leaf. Not built |
| **In a short list of its slice, which only the pool reads** | Kept. It joins the queue once it is saved |

The room is now noted at eviction, which costs writers nothing. The row's own insert must have found no tombstone: then no snapshot sees an old index entry with that
key, and the insert may replace it.

At first the leaf could be loaded between the logging and the queueing, and the writer then changed that frame too. That lost the entry if the writer stalled
while the frame was written and evicted, since a write empties the queue. It was found on the way to `models/unread_insert.pml`, which has it as a broken variant,
and a test then showed it. The page is now reserved, and a load waits.

The history checker's tables are too small to meet these inserts. So it was run once with a build that evicts each leaf first, and stalls the writer now and then. Over 65,000 such
inserts and 39 faults in four minutes broke no promise.

As built, one run read 1.54 and 1.61 pages and took 89 and 88 µs in its last two steps. It was not run in turn with the others.
