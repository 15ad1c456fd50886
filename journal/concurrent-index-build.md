# Building an index without holding up writers

Every figure here is from a 32-core machine that other builds and tests were saturating (load average
45 to 95), so only large differences mean anything.

## First try: publish, then fill a row at a time

The design's recipe: publish an empty write-only index, then walk the table, locking each row and
inserting its entry. It is simple, because the index never holds a wrong entry. Commit `5a0d46d`.

On 3 million transfers it took 12.8 s on an idle node, where PostgreSQL 18 took 2.1 s. Beside 10,000
payments a second it took 25 s. The profile was tree descents and the lock table: every entry is a
random insert with its own log record and version. Sorting first would only move the random accesses
from the inserts to the row locks, so that was not built.

## Kept: build from a snapshot, then repair

Commit `366aaf5` builds the tree page by page from a snapshot, publishes it, and compares that snapshot
with a later one. Only the rows whose entry differs are locked. It needs no side log, because the
version store already knows what changed.

| 3 million rows | A row at a time | Build and repair | PostgreSQL 18 |
|---|---|---|---|
| Idle | 12.8 s | 2.1 to 3.7 s, and 0.8 to 1.3 s with the faster sort | 1.9 to 2.7 s |
| Beside 10,000 payments a second | 25.3 s | 2.1 s, with the faster sort | not run |

The price is that the published index may hold stale entries, so a writer can meet a false duplicate.
`src/catalog/unfinished_index.h` judges such an entry under its own lock. Locking the row instead does
not work, since a deleted row has nothing to lock and can be inserted again meanwhile.

The payments' p99 could not be judged. It was 178 ms during the build and 601 ms outside it.

## The ordinary build

CPU seconds for 3 million rows, three runs each, against PostgreSQL 18 with one process:

| | Baton | PostgreSQL |
|---|---|---|
| Two `bigint` columns | 0.85 to 1.39 | 1.68 to 1.77 |
| One `text` column | 0.98 to 1.20 | 1.45 to 1.77 |
| ADD PRIMARY KEY, 2 million ordered rows of 100 bytes | 0.71 to 0.96 | 0.34 to 0.37 |

That misses the goal of three times PostgreSQL's speed. At first 46% of the time was cache misses on
sorted records. The sorter prefetched them, but g++ 12 had deleted the helper as a function with no
effect. Forcing it inline left 28 to 34%. Real loads in bursts of 64 left 7%. The rest is spread over
the radix sort, placing entries in pages, and compressing those for the log.

ADD PRIMARY KEY loses because it copies the table, where PostgreSQL only adds an index. It took 2.2 s
while every row went through the sorter, and about 0.9 s once a first pass noticed ordered keys.

## Keeping commits fast meanwhile

Measured at 40,000 transactions a second on virtual machines, with `bench/run_changes.py index`. The
figures are the writers' p99 during the build, for `accounts` and then `transfers`.

| | One node | With two replicas on other machines | The build, there |
|---|---|---|---|
| No build | 1.0 to 3.2 ms | 4.1 to 7.0 ms | |
| At full speed | 15 and 16 ms | 1,054 and 3,202 ms | 3.8 and 5.6 s |
| Paced, and with no long step | 2.4 and 1.7 ms | 8.4 to 10.1, and 5.2 to 9.2 ms | 12 to 19 s |

The seconds appeared only with replicas, so they were not the CPU. The build logs its whole tree within
a second, the links had carried a load at roughly 50 MB/s, and every commit waits for the log before it.
A fixed rate would be wrong for any other network, so the build waits for the saved position after each
48 kB instead. It is three times slower for it.

On one node the longest stalls were 38 and 57 ms. The steps without a yield point were doubling the sort's
array and freeing it. The first now yields, and the second runs on another thread. They fell to 16 and 7 ms.

## One pass over the stamps

The repair read the whole table under both snapshots, and decoded every row twice. But a row can differ only if it has a version that the first
snapshot does not see. So one scan now looks at stamps alone, and only those rows are looked up.

On 1.1 million of the [ledger's](ledger.md) payments with 160 MB, one run each, the node's CPU for the whole build fell by about a fifth. Its reads did not fall, since the
two scans had shared their leaves, and on a busy machine nor did its time. The build still syncs the log 1,536 times and uses one core, both for the writers' sake.
Taking the changed keys from the version store would save the second pass altogether, but would lose to the scan under heavy writing. It was not built.

## Lots that grow

On the ledger's 3 million payments the build used 2.1 s of CPU and took 14 s on a busy disk, where by arithmetic it waited for about 3,000 syncs. Each lot now grows by a quarter while its
wait is within half again of the least lot's, up to 1 MB, and shrinks otherwise. So a slow link should keep it near 48 kB, and a fast disk should not.
On a quiet machine 5 million payments then took 5.4 s, [against PostgreSQL's 11.4](ledger.md#beside-postgresql). The earlier pace was not timed there, nor was the writers' p99, or a slow link.
