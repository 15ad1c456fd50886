# A snapshot is a list of open writers, not a position looked up in a table

## Problem

The starting design had a snapshot carry only a position, xmin and xmax, and asked a table from
transaction ID to commit position whether a writer in between had committed. That table had to stay
within a fixed budget however old the horizon is. At 40,000 commits a second, 30 minutes is 72 million
entries.

## Options (argued on paper; only the last was built)

1. **A ring of recent IDs plus an overflow map.** When an ID leaves the ring, keep it if it was open at
   any live snapshot's position. The counterexample: a replica cannot know which snapshots will be
   *imported* later. It would have to keep every ID above the floor, which is the unbounded table again,
   or the token would have to list the open IDs, which is option 3 with a ring on the side.
2. **Page the table through the buffer pool.** Bounded, but a dump would take a random page read for
   each row changed since its snapshot, and the table needs its own checkpoints and truncation.
3. **xmax plus the sorted list of unfinished IDs below it**, derived from commit and abort records alone.

## Why 3

The objection to lists is PostgreSQL's: taking a snapshot walks every session. Here nobody walks
sessions. The list is advanced once for each ending, and a reader copies a pointer to the published one,
so taking a snapshot is still constant. Only *writers that are open at that position* are in it, and
early lock release keeps that near the number of cores plus the number queued on a hot row.

It also removed a rule: IDs no longer have to be assigned in log order, since xmax comes from the last
ending. They come from one atomic add. An ID that was assigned and never logged stays in the list until
the next primary logs an abort for it.

## What it costs

A READ COMMITTED statement that writes needs the list at the appended position, and copies it under the
commit mutex. In `engine_bench` (8 workers, 512 sessions, shared machine) at 220,000 payments a second,
`Mutex::lock_contended` was 8.3% of all samples and `copy_appended` 2.2%. That is the first thing to
remove when the engine, rather than SQL and the network, is the limit. The way out is to skip the copy
for a statement that touches one row by key.

## Tokens

A token is the snapshot itself with an HMAC. The first version took the key from the cluster's
configuration. Two standalone nodes with default settings would then have accepted each other's tokens
and returned wrong rows, as would a cluster rebuilt from the same file. The key is now made with the data
and replicated in it.

A token stays importable after its exporter ends, for as long as the floor has not passed it. PostgreSQL
refuses at once. The promise is "exact or refused", and a dump that redoes a dead replica's work should
not depend on which session happened to export.
