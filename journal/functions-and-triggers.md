# Functions and triggers

## Problem

Ledgers and job queues keep much of their logic in the database. It had to run on a worker's fibers without cost to statements that
use none, and without a way round the rule that nothing unsaved reaches a client.

## Kept

- **An own reader for PL/pgSQL.** It cuts a body into steps, and hands each piece of SQL to the usual parser. A body in SQL becomes a
  short program of the same steps, so there is one interpreter.
- **Statements nest as frames.** Each has its view, catalog and pending triggers. The same change gave
  [held replies](holding-back-replies.md) one owner, and any call marks the reply as showing contents. Deciding more finely would have
  to follow every branch: a function that merely does not raise an error has told the client about a row.
- **Plans are checked at each use, and never invalidated.** The check compares a catalog pointer, a version of the search path and the
  variables' types. So a worker's sessions can share a compiled body, where PostgreSQL compiles it for each connection.
- **Stored text names a function by OID,** as it does an enum, so a rename touches nothing else.
- **Triggers are in the table's shape, and fire from its writer.** COPY, MERGE, upserts and foreign keys' actions all pass there. A table
  without any pays a null test for each row. With one, the writer no longer holds index entries back, since a function may read them.
- **A row type has no catalog row.** Its ID is its relation's OID with the top bit set.

## Where it departs from PostgreSQL

Replacing a body rebuilds the indexes that can reach it. PostgreSQL finds an entry to delete by its row's address, so a stale one only
gives wrong answers. Baton computes the old key from the old row, and with a changed function it could never remove the entry.

## Cost

`bench/time_functions.py`: server CPU seconds, the least of three runs on a busy machine, so only rough. PostgreSQL 18's own figures moved
by half between runs, and these are its best.

| | At first | With 1 | With 2 | PostgreSQL |
|---|---|---|---|---|
| 2 million calls that add | 1.24 | 0.93 | 0.13 | 0.63 |
| 2 million calls of SQL | 0.59 | 0.14 | 0.09 | 0.24 |
| 10 million turns of a loop | 0.91 | 0.67 | 0.35 | 0.38 |
| 1.7 million recursive calls | 1.14 | 0.57 | 0.49 | 1.84 |
| 500,000 fees, in `numeric` and text | 0.91 | 0.74 | 0.27 | 0.45 |
| 200,000 lookups | 0.27 | 0.44 | 0.16 | 0.61 |
| 50,000 payments | 0.37 | 0.45 | 0.30 | 0.84 |
| 200,000 BEFORE triggers | 1.15 | 1.03 | 0.62 | 0.91 |
| 200,000 AFTER triggers | 0.77 | 0.86 | 0.59 | 1.29 |

1. A simple expression had run through the batch evaluator, with one row. It now has a tree of its own that keeps no state, so recursion needs
   no pool. The rows of a batch share one activation, and pointers that stay on a worker count without atomics.
2. That gained little where it was expected to. A volatile call made its whole plan go a row at a time, which a lone call under a total
   does not need: that is most of the first and fifth rows. In the loop, half of the evaluator's time was clearing 96 bytes with `rep stos`,
   and loading a value and its type as 16-byte words just after storing them as smaller ones.

An assignment that has once proved plain now skips the checks of its variables' types, and a loop's counter is set in place. Those took the loop
to 0.29 and then 0.19, against 0.40. In that run PostgreSQL used at least 1.7 times Baton's CPU in every row. Runs differ by a quarter.

A row with a BEFORE trigger cost three plain updates. A quarter of that was the entry in the lock table, which stayed until the commit, and
two reads that looked for a later statement's change when no later statement had begun. Past 64 locks, the entry now goes once the row has its stamp. Short
transactions keep theirs, or waiters at a hot row would lose their places. With both changes, PostgreSQL's CPU went from 1.5 times Baton's to 2.5. They were not timed apart.
The fees went from 1.7 to 2.8 once `text || numeric` no longer looked up its cast for each row.

In a profile of the night's writes on one core, frames, held replies, triggers, notifications and temporary shapes had 0.7% of the primary's 7,137 samples.
That counts code that is in or inlined from their files, and not what it calls. No build without them was there to compare.

So the night's pipelined writes were then counted against 0.3.0, on a standalone node with one worker, 32 clients and all data cached. **The whole release misses the aim of at most 2% more.**

| For a transaction | 0.3.0 | 0.4.0 |
|---|---|---|
| The worker's instructions, by callgrind, in three runs of 8,000 | 66,100, 65,600, 65,800 | 74,500, 74,300, 74,400 |
| Of those in `sql` and `catalog`, where frames, triggers and partitions are | 19,800 | 21,500 |
| In `tree`, where shorter log records take 1,800 | 11,200 | 14,200 |
| In `pgwire` and `runtime`: prefetches, rounds, admission and the metrics of waits | 8,000 | 10,200 |
| The node's CPU in µs, over 15 runs of 20,000 in turn on a busy machine | 61 | 66 |

The pairs' ratios had a median of 1.09, and ran from 0.89 to 1.47. One worker with no replica gains nothing from shorter records or rounds, so this is their worst case.

## Whose rights

The first rule switched roles at the call of a user's function during upkeep. A review of every path found five ways round that, each of
which `roles/maintenance.case` or `test_routines.py` showed:

| Way | Now |
|---|---|
| A built-in such as `set_config` in a check or a materialized view | The switch is around the whole expression or query, in `Environment::run_as_owner` |
| An AFTER trigger of a cascade ran as whoever deleted the parent | Each event has the role and path that made it |
| A deferred trigger ran inside a `SECURITY DEFINER` function's `SET CONSTRAINTS` | The same |
| Replacing a function of the same name as one in a stranger's index rebuilt it under the replacer's search path | `pg_catalog` alone |
| A restore loaded rows and built indexes before it set owners | Owners and grants come first, and COPY runs as the owner |

`ShapeCompiler` takes the owner's rights unless told otherwise, so new upkeep is safe by default. `OPEN` runs its query at once for the same
reason: a lazy cursor would run with the rights of whoever fetched.

## Memory

Two hundred variables of 3 MB took a 128MB node to 801 MB. Asking for room at each copy stopped nested triggers, and did nothing for variables. The heap judged a statement
that had the turn by what all tasks held when it first asked, so any number of steps under its 8 MB reserve passed. With that mended, the peak is 110 MB.

## Inlining

`WHERE in_day(created_at, $1)` scanned a million rows, 900 times PostgreSQL's time. Its body now replaces the call, and it takes 1.6 ms of CPU against 0.8 to 1.2.
A scan that filters and sums by a function takes 19 ms against 75. These are CPU counts on a busy machine.

| Where | |
|---|---|
| Keep the call, and add the conditions that it implies | Finds the index, but still pays a call for each row |
| In the planner, as PostgreSQL does | Rights to a view's functions are checked when they run, so a plan without the call would lose the check. Expression indexes would need the same rewriting |
| **In the binder, in filters and aggregates' arguments** | No other clause has to recognize the call there, as a select list must one in `GROUP BY`. A function that is in an index stays a call |

A body is first bound in a statement of its own, since a binder cannot take back what a failed attempt has recorded. Calls in select lists are not inlined.

Of 44 reports on another ledger, the two worst then were a function that takes a row (1,560 times PostgreSQL's CPU) and a filter over one that returns a set (1,200 times). Both are inlined too.
Arguments were first the columns of an enclosing scope. That would have made `sum($1)` in a body an aggregate of that scope, so they are now the body's variables.
A tester then found that `ROLLUP` made an argument NULL if it equalled another that was a key. Such bodies stay calls.
