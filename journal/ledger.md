# A ledger with random keys, beyond memory

## Problem

The night's payment has integer keys and one index. `bench/run_ledger.py` has a `uuid`, a random idempotency key, eight index entries and six foreign keys.
At forty times the memory it read more pages than PostgreSQL, where by arithmetic a payment needs about one.

The figures here are counts, from single runs of 24,000 to 50,000 payments on a busy machine: 5 million payments of history, 100 MB, 32 clients, one node
and no cgroup. The history grew by some percent with each, and other changes to the pool came in between, so only neighbours can be compared.

## Reads

| Page reads for a payment | Pipelined | Interactive |
|---|---:|---:|
| Before | 9.1 | 6.6 |
| `ON CONFLICT` leaves the leaves of non-unique indexes unread, as a plain insert did | 7.3 | 6.5 |
| A later build, after a shorter warm-up, in which an insert fetches its leaves together | 8.2 | 6.7 |
| And a new page stays until 256 others have come | 7.9 | 6.8 |
| Or 600 | 7.5 | 6.8 |

An eighth of that pool, which was kept, lies between the last two. Interactive payments gain nothing from it. Pinning a transaction's leaves would
do the same exactly, but an idle client could then hold the pool.

Fetching an insert's leaves together saves no read. It overlaps them where keys are computed or a statement has several rows, which
`tests/e2e/test_foresight.py` shows by counting. It was not timed, and the rise in the third row was not told apart from the shorter warm-up, after which fewer leaves' free space is known.

Of the 6.7, about three are the table's leaf, the idempotency key's and the payer's account, and about three are merging's. The target of 4 needs one of those halves gone.

## Writes

| kB written for a payment | |
|---|---:|
| Pages, 3 of them, for 0.6 kB of queued changes | 17.5 |
| The log, of which 1.3 are records. Two or three commits share a write of whole blocks | 5 |
| The rest, by its size mostly the log's mirror | 5 |

So at this rate a standalone node spends the target of 10 kB on its log alone.

A page is merged for about 200 bytes, since that is twice its share of the queues' memory. A new row of the table is more than that, so each rewrites its leaf at once.

| Option | Pages written | Reads | |
|---|---:|---:|---|
| Queues take half of the pool | 3.2 | 7.3 to 8.5 | Kept |
| Three quarters | 2.7 | 11.8 | Worse. The cache loses more than merging gains |
| Stored queues: a full queue goes to a sector of its own, and a leaf is merged at 2 kB | 0.3 | About 6 | **Not built**, so these are arithmetic |

Stored queues would write 0.3 pages of 6 kB and three sectors, or 3.3 kB for 17.5. Merging's reads would fall from three to 0.3 and those of its sectors, but each
other miss would need a second read, for a queue that is spread over several sectors unless it is rewritten whole. So they cut writes and leave reads about where they are, until a filter spares
the two unique keys their reads. A queue would also stop being something that can be copied without I/O, which loans, backups, folder copies and compaction all assume.
A table in order of insertion removes the largest of the three pages without any of that, and should come first.

## Deleting a month

A large `DELETE` held its index entries until memory was short, and then erased them in key order. With random keys each such lot visited every leaf.
They now go through one sort, on disk if need be. For 170,000 of 2 million entries with 160 MB, reads fell from 99,900 to 48,400, and the time on a busy machine from 4.9 s to 3.2.
Such a delete can now fail for want of temporary space, of which it needs about the size of its index entries.

PostgreSQL took 0.5 s, since it leaves its indexes to a later vacuum. Matching that means queueing tombstones unread, which was not tried.

A profile of 510,000 of 7 million entries then showed 5.6 s of the statement's own CPU: 3.8 for a million index entries, 1.4 for the rows and 0.3 for the scan. Leaves came about seven at a time, and were changed
while packed, where each change searches those before it. Now 128 are read together, and one with many changes is unpacked first. With "many" at 16 that was 5.1 s, and 3.0 for the entries; it is now 8.
What is left is a descent, a lock, a version and a log record for each entry, on one core. One record for a leaf's tombstones, or a fiber for each index, would be the next steps.

Putting those rows back took 94 s, since each looked for its payment with a read of its own. A large insert now fetches its parents 64 at a time, and its own leaves as a delete does.
That took 51 s with the same 1.3 reads a row, but both runs were on a busy machine.

## Covering indexes

`INCLUDE` columns were recorded and not stored.

| Where they go | Verdict |
|---|---|
| In the key, after the row's | No. To erase an entry, its values would have to be encoded to the same bytes again, and a long one would be an error |
| **In the value, of an index that is not unique** | Built. An entry whose values pass 2,000 bytes has none, and its row is read |
| In a unique index's value too | Not built. That value is the row's key to a dozen callers, and a lookup of one row has little to gain |

A concurrent build compared only entries' keys, and now compares their values too.

## Reports

Twelve reports in shapes that had been slow ran on a million cached payments, beside PostgreSQL 18. Optional filters, pages cut after a window function and functions that give a
key or a set were level or quicker, or took a tenth of a millisecond. One was not: a SQL function that hides a range, as in `WHERE in_day(created_at, $1)`, scanned the table, 900 times slower,
until such functions were [inlined](functions-and-triggers.md#inlining).

Catalog queries among 3,000 tables were the other slow shape. A system table was narrowed only by a constant, so a join made all of its rows. Its definition now names the
columns that say which relation a row is about, and the planner treats those as an index. The figures are ms of CPU on a busy machine.

| | Before | After | PostgreSQL 18 |
|---|---|---|---|
| Rails' columns, indexes and foreign keys of one table | 3.4, 28, 52 | 0.4, 0.5, 1.1 | 0.6, 0.5, 1.4 |
| A type by name or OID | 4.0 | 0.2 | 0.1 |
| One table's statistics | 6.7 | 0.1 | 0.4 |
| Each table's number of columns, by a subquery | 274 | 44 | 13 |
| `pg_depend` by `refobjid`, `pg_constraint` by `confrelid`, and psql's pattern for a name | 13, 9, 23 | The same | 0.2, 1.4 to 4.3, 0.2 |

A case compares each such lookup with a whole scan. It caught two wrong answers in the first version: a domain's constraints are of relation zero, and a type's OID is not always its ID.

## Beside PostgreSQL

`bench/run_ledger.py --part payments --part reports --part upkeep --seconds 9`, with 5 million payments and 32 clients. The server had 8 of a quiet AMD EPYC's 32 cores, under a cgroup. **Each engine ran once**, since the machine
could not be had for longer, and release 0.5.0 was not run. Baton had filters, stored queues, and the row order that it chose. It warmed up with 250,000 payments and PostgreSQL 18 with 30,000. Both gave zeros in `check.sql`.

| Pipelined, interactive | Baton | PostgreSQL | Target |
|---|---|---|---|
| Reads for a payment at ten times | 0.15, 0.16 | 6.9, 6.1 | 1.5 |
| At forty times | **6.5, 6.0** | 9.6, 8.9 | 4 |
| kB written there | **10.1, 10.2** | 75, 71 | 10 |
| Payments a second there | **7,700, 6,600** | 3,300, 4,200 | Three times PostgreSQL's |
| And at ten times | 17,700, 12,100 | 3,900, 3,300 | |
| A day's settlement at ten times, ms of CPU | 34 | 43 | PostgreSQL's |
| An index built concurrently, s | 5.4 | 11.4 | The same |
| A month's entries deleted, s | 10.6 | 12.0 | The same |

The first row flatters Baton: stored queues put off merging, and the runs ended before most leaves were due. The delete's margin is within what one run can tell, and PostgreSQL took 4 s on another machine.

At forty times the pool is 36 MB of the 100, or about a hundredth of the data. By a count on another machine, a payment has 2.8 misses: 1.3 for accounts, and one where a filter is too small or missing. Most of them read a stored queue too, which adds 2.4.
The next section takes that up.

## Where the reads went

A build that logged each miss and each write by tree ran 350,000 pipelined payments on copies of one folder, with 100 MB and 5.2 million payments of history. The machine was busy, so these are only counts,
from the last 70,000 payments of one run each.

| Reads for a payment: pages, and stored queues | Before | After |
|---|---|---|
| Accounts | 1.43 and **1.21** | 1.48 and 0 |
| The two random keys, where a filter was wrong or missing | 0.88 and 0.86 | 0.66 and 0.65 |
| Merchants | 0.19 | 0.21 |
| Leaves too full for an unread insert | 0.06 and 0.05 | The same |
| Inner nodes | 0.03 | 0.04 |
| Merging | Under 0.02 | 0.05 |

We had expected inner nodes and merging to matter, and neither did. But inner nodes are why accounts miss. Of the pool's 33 MB, queues had 11, filters 5.4, free blocks and holes about 6, and inner nodes 6. That left 2 for leaves.

| Change, each on top of the last | Reads | kB of bundles | |
|---|---|---|---|
| None | 4.76 | 3.2 | |
| Groups that often miss are not spilled, and eight neighbours' filters share a chain | 3.11 | **5.1** | By the first table, 1.2 of that gain is the first change's and 0.4 the second's |
| The counts of misses have tags, and such a group's page is merged at 768 bytes | 3.14 | 3.3 | Kept. The two were not run apart |
| Half as many free blocks, shorter runs of pieces, and that room for queues | 2.97 | 2.5 | Kept, for small pools. The queues' larger share is for all, and the night was not run for it |
| In place of that: an evicted page is merged at 640 bytes, not 1,536 | 3.08 | 2.9 | Not kept. It wrote 0.3 kB more of pages |

**The filters' directory had four bytes for every page,** and only one page in eight had a filter. That was 2.4 of their 5.4 MB. A directory by runs would not have helped, since splits interleave the trees' pages.
A chain for eight neighbours costs 0.3 MB, and four bytes in each filter. They are still at their smallest size here.

**The first count of misses had no tags.** So by arithmetic 2.6% of the cold groups shared a count with a busy one, and kept their queues too. With the accounts' own, that took half of the memory that spilling needs.

Of about 9.5 kB written, the log and its mirror took 4.5, bundles 2.5, pages 1.0, and the rest, mostly journals, 1.5. Bundles grow until their pages are merged, so we infer 11 to 13 kB for a node that runs for long.
A smaller log write or a second level of bundles would need a new stored form.

[The timed runs](../docs/performance.md#a-ledger-with-random-keys) came after all of these. Their reads rose from 2.7 to 4.5 as the data grew from 43 to 49 times the memory. That was not counted by tree.
We suspect that inner nodes then no longer fit. A pipelined payment took 507 to 667 µs of CPU, against 842 to 936 on 0.5.0 and 1,226 to 1,549 on PostgreSQL. The interactive form missed its rate every time.

At ten times the memory, one count on the busy machine gave 0.52 and 0.49 reads, on a folder that had just been used at forty times. The earlier timed run had 0.15.
The old code was not counted on that folder, so we do not know whether these changes or the folder made the difference.

## Slow reports

300,000 cached payments and 3,000 other tables. The figures are ms of CPU on a busy machine, from one run of 10 to 300 queries each.

| | Before | After | PostgreSQL 18 | Change |
|---|---|---|---|---|
| psql's pattern for a name | 23 | 0.2 | 0.2 | `~ '^(name)$'` narrows as an equality does |
| `pg_depend` by `refobjid` | 21 | 0.17 | 0.10 | A constant that names a relation narrows it. A join may not, since other objects would cost a whole scan for each row |
| `pg_constraint` by `confrelid` | 6.4 | 0.23 | 1.2 | It starts from the tables that refer to that one |
| A merchant's payments within ten minutes of each other | 897 | 16 | 38 | A hash join of a table with itself is charged for the pairs of its commonest value |
| `OFFSET 100000` by time | 355 | 2.7 | 17 | The scan counts entries and fetches no row, and the planner knows that |
| `OFFSET 10000` for one merchant | 3.0 | 0.4 | 4.1 | The same |
| The first of those with a filter, or with `id` to break ties | 88, 108 | **79, 121** | 19, 22 | None. It sorts the table, since nothing tells the planner that the index's order is nearly the table's |
| Each table's number of columns, by a subquery | 36 | **46** | 16 | Rows remember their columns' places, which were 16% of a profile. No gain showed through the noise. Another 19% measures tables whose sizes nobody asks for |

Five other joins on a range of time were quicker than PostgreSQL's, or level, before and after.

**A batch by `ctid`** now reads one key for each value, and the filter still compares the hash. So whatever does not know of this, such as a parallel piece or another replica, scans the table and is still right.
Its test found [a wrong answer after a wait](bugs/old-ctid-after-a-wait.md).

## Under faults

With `--postings`, the history checker loads this schema, retries three keys in ten, and runs `check.sql` in snapshots on every node. `tests/history/test_faults.py` runs that through kills, switchovers and lost tails,
also with every leaf evicted at once. Its history has only 2,000 payments, so stored queues meet faults in `test_stored_queues.py`, on other tables.
One run by hand had both on this schema, with `BATON_DEBUG_EVICTION=1 BATON_DEBUG_SPILLING=1`. It kept every promise through 17 faults in 70 s, but paid only 104 keys on a busy machine.
