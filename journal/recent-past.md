# The snapshot of any recent moment

## Problem

To see a row before a bad `UPDATE`, one had to restore the whole cluster. Holding the floor back keeps the rows. But a snapshot is a list of finished
transactions, and nothing remembered that list for a moment at which nobody had taken it.

## Options

Sizes are for an hour at 40,000 commits a second. The versions themselves take about 100 bytes a payment, or 14 GB.

| Option | Size | |
|---|---|---|
| Keep a snapshot every second | Nothing | Not exact: 40,000 commits lie between two. Not built |
| The same, and keep the log, to replay its commits from the last of them | 30 GB | Exact, and little code. It triples the cost. Not built |
| Every node notes each commit in memory as it replays | 0.6 GB of memory | Lost in a restart, and missing on a node that was copied. Not built |
| A commit writes its time into a tree | A change more for each commit | Not built |
| **A thread reads the saved log, and stores its endings in pages** | 0.6 GB | Built |

A chunk is a snapshot and about 3,500 endings, each as its steps in position, ID and time. Being pages, chunks reach replicas, copies and backups with no code for
that. A commit does nothing more, and with the setting off no log is read. A new primary reads on from the last chunk, which is at most a second or 8 MB
back, and cluster nodes keep 128 MB of log. If that log is gone the history has a gap, and refuses the times in it.

## Time

- **The question logs an empty commit.** Otherwise a time after the last commit could get one answer now and another later, from a successor whose clock is behind.
  With that commit the log shows that the time was passed twice, and it is refused.
- **Steps come from the log**, which has had them since [point-in-time recovery](point-in-time.md), and the same `Timeline` judges them. Each step starts a run of
  chunks, so a search is two reads for each run.
- **Age leaves the steps out.** By the wall clock, a step forward would erase the history, and a commit stamped in 2040 would hold the floor until then.
- A passing that is outside the history does not count. At first it did, and the time before a cluster's first commit made every earlier time look as if it had been shown twice.

## What went wrong

- The chunks' keys first had the prefix of `undo_debts.h`. The first test failed on decoding a debt, before any could be erased. The prefixes are now in one header.
- A pin would have been the obvious way to hold the floor. But the retention limit revokes a pin whole, and the next step of cleanup would then take all of the history. It is a hold, as a replica's lease is.

## Do the tests notice?

Answering with a chunk's first snapshot broke `past_moments_are_exact` 14 times in one run. Starting afresh at each promotion broke `the_history_has_no_gap` 42 times.

## Cost

In one run of `bench/time_kept_snapshots.py --history 10s` on three busy cores, its thread took 0.19 µs a commit. A payment's log grew from 185 to 212 bytes,
mostly for the bases that an old floor always causes.
That run made 12,000 commits a second. [At 40,000](../docs/performance.md#kept-snapshots-and-the-history) the rate and p99 did not change. That history was 15 s long, so the sizes above are still arithmetic.
