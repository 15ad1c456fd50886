# Stressing the handoffs

Every figure here is from a 32-core machine that other work kept at a load of 35 to 130, with a primary,
two replicas and the clients sharing all cores. Compare them only with their neighbours.

## Making imports race

Only the oldest snapshot in the cluster can lose to cleanup, and an importer that waits protects all
newer ones. So the run alternates: 3 s of quick handoffs, in which the oldest snapshot is always in
transit, and 3 s of late ones whose delays have a long tail. With 18 pairs and a mean delay of 150 ms, none
of 45 late imports was refused. With 36 pairs and 300 ms, 151 of 1,373 were, in 60 s.

That run had 50,303 transaction ends a second and 349,496 imports. 232,114 overlapped their exporter's
end, and 16 arrived while the floor was being raised. Every answer was right.

## Do the clients notice?

Each protection was removed once, for a run of at most 12 s.

| Removed | Result |
|---|---|
| Refusing a pin below the floor | The primary stopped: "version 9107460 is gone while a snapshot needs it" |
| A replica's asking the primary before it accepts an import | 6 importers were cancelled with 40001 |
| Skipping the keys already read, in a backward scan | Scans had a key twice |

## Scans collapsed, twice over

The first run answered 434 scans a second of 40,000 offered, all of them correctly. The guess was that old
snapshots were reading versions from disk. With enough memory there were no reads and no improvement.

1. **The planner.** 94% of a replica's time was in sampling a column. Every session sampled at once, and
   each probe walked tombstones. Their snapshots held cleanup, so the table grew and the sample went
   stale again. One session now samples, with bounded probes. That gave about 4,000 a second.
2. **The dead ranges' lock.** The table has 224 runs of tombstones and a node remembers 16. Every scan took
   one spin lock three times for each dead leaf, and replay needs it for each insert.

| At 40,000 offered | Scans a second | Load |
|---|---|---|
| Waiting for the lock | 3,977 and 3,748 | About 40 |
| Going without when it is taken, in turn with those | 22,582 and 39,739 | About 40 |
| Also noting no more once a note finds no room | 10,985 | 98, at nice 19 |
| Also looking for a jump only every 32 leaves after that (kept) | 18,434 | 115, at nice 19 |

The loop behind both remains. A scan's cost rises with the dead leaves in its range, and slow scans keep
more of them. A replica that is short of CPU can still fall behind in this way, and its replay with it.

A later try did not get there. A replica was held to one core of a busy machine, and 500 sessions offered it 20,000 scans a second for a minute, through 2,300 splits and merges
a second. It answered a steady 5,400 a second, all rightly. Its replay was never seen over 0.4 MB behind, and old versions stayed under 5 MB.

A third try did. A replica ran for 10 ms in every 50, and 200 sessions counted a queue of 20,000 rows while one writer churned it. In one run of three, scans of under a millisecond
were still running after 28 s, and the rate fell to 10 a second from about 500. In another, old versions grew throughout, though replay kept up. [Such scans chase the rows that are added](bugs/scans-chase-new-rows.md).

## Deleted rows were not counted

Deleting 10,000 rows of 512 bytes under a snapshot added 213 kB to `retained_bytes`, because a tombstone
keeps its value in the leaf. The retention limit would have let 25 times as much through.

A count in each version page would survive a restart, but summing it means reading every page. A running
total in memory, noted as each page opens, answers with a binary search and changes no format. It
forgets the deletes from before a restart.

## Space

| | |
|---|---|
| 200 MB of updates, after release | Stored bytes fell in 0.6 s, and page files from 227 to 32 MB in 1.7 s |
| 200 MB of deletes, after release | Stored bytes fell in 2.6 to 3.6 s. Page files did not shrink, and grew from 298 to 506 MB when it was done again |
| Steady churn | Page files stayed at 257 to 260 MB, and the log stopped at 1,216 MB |
| Cleanup's CPU for the same churn | 0.15 s beside 40 MB of idle rows, and 0.14 to 0.16 s beside 400 MB |
| A row behind ten million updates, through psycopg | 0.80 ms at first, then a median of 0.147 ms |
