# Deleting, cleaning up and rolling back in leaf order

## Problem

Old transfers must go faster than 32,000 payments a second bring new ones. With three secondary indexes and data
somewhat larger than the cache, a `DELETE` by key range made 15,000 to 18,000 rows a second, and cleanup after it
5,300. Rolling back an insert of 5 million rows took 20 s, after 4 s for the insert. All three went one key at a
time, so each index entry cost a descent, a wait for a cold leaf, and in a rollback a log record and a try at a merge.

## Options

| Option | |
|---|---|
| Drop whole leaves of the table, with a tombstone for the range | Every version must keep its deleter, and the indexes are the cost anyway. Not built |
| Leave index entries, and let readers check the row | Every index scan would pay for it. Not built |
| Sort a `DELETE`'s index entries through temporary files | Any size gets one pass, but a `DELETE` could then fail for lack of disk. Not built |
| **Sort them in the queries' memory, as a bulk insert does** | One pass over each index for each memory-full. Built |
| Cleanup remembers leaves in place of keys | Less memory, but a split in between would hide tombstones for good. Not built |
| **Cleanup and rollback sort a batch of keys, and change a leaf once** | Built, as `KeyBatch` |

A `DELETE`'s versions are then in leaf order already, so cleanup and rollback need no large batch to do as well as
it did. A rollback takes 256 KB at a time, since any number may run at once. Cleanup takes a sixty-fourth of the pool,
which pays after a long snapshot, when many small deletes are waiting.

## What it gave

The counts are in `bulk_change_test.cpp`: a rollback of 30,000 scattered changes logs under 2,000 records, where it
logged one for each, and cleanup visits a leaf about once. These times are from a machine that was busy with other
work, so only their proportions mean anything. The table has one index in random order, and `memory` is 128 MB.

| Seconds | The work | Its rollback before | And now |
|---|---|---|---|
| Insert 3 million rows | 63 | 148 | 26 |
| Update 1 million | 2.1 to 2.4 | 2.7 | 1.5 |
| Delete 1 million | 334 before, 18 now | | 16 |

Cleanup after that delete took 14 s. With 64 MB and two replicas, beside 3,000 payments a second, a purge made only
7,000 rows a second there: so little query memory gives a leaf about four entries in each pass. With 128 MB, 5 million
accounts and batched reads it made 27,000, beside 4,000 payments.

## An index far larger than the cache

Sorting gains nothing when each deleted row is in a leaf of its own, as at 3 TB. Cleanup's one thread then read each leaf again, unpacked it and logged a
removal. That stayed in the leaf's queue on every node, and made each later load unpack it.

| Option | |
|---|---|
| Queue "remove whatever is dead" beside the unread leaf | A new record, and later changes would still name slots, so each load would unpack. Not built |
| Remove tombstones only when a leaf would split | A range that gets no more inserts would never shrink. Not built |
| More threads for cleanup | The same CPU. Not built |
| Visit for every twentieth tombstone | Deletes that alternate between two leaves would never reach one of them. Not built |
| **Visit at random, once for each kilobyte of tombstones** | Built. A visit removes all that is dead, so a leaf keeps about a sixteenth |

Deletes of 20,000 transfers, with 12 million accounts and 82 MB, and no writers. For each row:

| | The delete's CPU, µs | Its reads | Cleanup's CPU, µs | Its reads |
|---|---|---|---|---|
| Before | 50 to 64 | 1.4 to 1.5 | 31 to 48 | 1.0 to 1.1 |
| With sampling | 47 to 55 | 1.4 | 3.5 | Up to 0.06 |
| And merging a leaf whose queue made it unpack | 36 to 41, after four more deletes | 1.3 | 4 | Up to 0.07 |

The last row's leaves still had the first's removals in their queues. Tables and unique indexes are cleaned exactly, as before.

On a quiet machine, 21 million accounts with 512 MB then purged 47,300 rows a second beside 40,000 writes, where 0.3.0 made 31,400 at twice that size and left its writers behind.

A standalone node with 21 million accounts and 256 MB took 6,000 writes a second for 58 minutes, beside a purge that was set to the same rate. After the first minute it held 252 to 261 MB, and
its page files 3.0 to 3.5 GB, with no trend. Its books and `baton check` were right near the end. The machine was overloaded with other work, so its p99 of 0.07 to 8 s says nothing. [Another hour](figures-of-earlier-releases.md#purging-on-the-way-to-040) had twice that rate, and none has had the full one.

### Deletes that read no index leaf

If every snapshot sees a deleted row, its index entry's old stamp does not matter. So a trial, on the branch `experiment/unread-deletes`, queues the tombstone by key beside the absent leaf, as
[inserts](terabytes.md#index-inserts-that-read-nothing) are. It sets the entry's value too, since a rollback may have restored the row and not yet the entry.

With 6 million accounts, 48 MB and no writers, on a busy machine, four steps of 100,000 rows in deletes of 1,000. The trial went on with the first run's data. For each row:

| | Pages read | CPU, µs |
|---|---|---|
| As it is | 1.07, 1.16, 1.37, 1.47 | 24, 35, 48, 58; in another run 20 to 38 |
| The trial | 0.65, 0.60, 0.61, 0.61 | 31, 27, 23, 23 |

So it halves the reads. The other half are most likely for want of noted room in the leaf, which the trial uses to bound a queue. It is not kept yet: it adds a form of queued change after format 4 was fixed,
no longer notices a missing entry, and has had no run under faults.

## A node that stops serving

A deposed primary used to roll back its open transactions before it reopened, in pages that could never be written.
Under a delete of 500,000 rows with 64 MB that took 105 s, and a SIGTERM 93 s. Making the rollback quicker would only
have moved the limit. Now a node that refuses clients pauses large rollbacks and cleanup, and the same steps take
1.5 s and 0.1 s. The first thought was to do this when the store closes, but sessions are ended before that, and a
switchover that fails must be able to go on.
