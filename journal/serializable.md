# SERIALIZABLE writers

A serializable writer commits only if no commit between its snapshot and its own record wrote what it read.
[The manual](../docs/serializable.md) has what users see, and [src/txn](../src/txn/README.md#serializable-writers) the mechanism.

## The problem

A serializable writer got 0A000. That stopped ledgers such as lnd's and GNU Taler's, and every limit across rows had to be rewritten with locks.

| Option | Verdict |
|---|---|
| PostgreSQL's SSI | On paper. It tracks readers and can fail them, so it cannot hold on a standby, and most of our readers are on replicas |
| Two-phase locking with range locks | On paper. Readers on the primary would block writers, and each read would enter the lock table |
| **Validate reads at commit** | The log's order is then a serial order, so any snapshot on any node is a prefix of it. It fails long writers that SSI would let through |

## What the first model showed

`models/serializable.pml` came before the code, and catches eight ways to break it.

| Rule | Without it |
|---|---|
| Every writer's keys count, at any level | A READ COMMITTED update slips between a read and the commit. A design review had this wrong |
| The snapshot is at the appended end, and taken after the watch begins | Commits between the saved position and the watch left no keys |
| Appended commits are checked, not saved ones | The last holder of a lock is missed |
| The last few are checked under the commit mutex | A commit gets in between |
| A forgotten commit is a conflict | An anomaly passes |
| A snapshot moves only after a check | One transaction sees two states |

## Where the design was changed

| The design had | What was built | Why |
|---|---|---|
| Writers collect keys only while somebody watches, and one who began earlier counts as having written whole trees | Every writer always collects them in its own buffer. Only the copy under the mutex depends on watchers | With one serializable client among many others the count goes to zero all the time, so each of its transactions would meet such writers, and fail |
| A ring of fixed size | Blocks of 32 kB, which go once no watch is in them | A ring cycles through cold memory under the mutex, and needs a seqlock. With short transactions there are two blocks |
| Constraint checks need no record, as they hold locks | They are recorded apart, and count after a rollback to a savepoint | That frees the locks, and the client keeps what it learnt. The same goes for rows that were written and undone |
| A hot row runs its statement again | That is the last of three ways, below | An exception, an undo and a second run would all be under the hot lock |
| A large set becomes one range for each tree | So for writes. Reads are joined in pairs | A write must stay cheap for those who do not use this, and widening one range is two comparisons |
| `SKIP LOCKED` is undecided | It ignores the rows that it skipped, and deletes | Below |

A table from a key's hash to its last commit, as Silo and TicToc have, would check a read without looking at other commits. It lost on paper: every writer would
take a cache miss for each key under the mutex, and ranges need the list anyway.

## Hot rows

1. **A writer's snapshot moves before each statement,** if its reads still hold. Nobody can tell: had it read an older row there, it could not have committed.
2. **A statement that waited for a row takes the newer version,** as READ COMMITTED does, if that was its only read of the row. The lock replaces the read.
   `FOR UPDATE` does so only over a plain scan, since under a sort the row might no longer be first. If the recheck fails, a join might have found another partner, so that goes on to 3.
3. **The statement is undone and run again.** It keeps the lock that it waited for, or a hot row would starve it. But if it had changed other rows first, it gives up
   all of its locks. Otherwise it would come back for those rows in the wrong order, and deadlock with clients that lock in order.

A row whose snapshot version the transaction replaces leaves the read set. So a payment has no reads left, and checks nothing at its commit.

The three were built together, and what each gains by itself was not measured.

## Figures

`bench/time_serializable.py --seconds 3`, with `--accounts 1000000` or `--ledger 200000`, on a 32-core AMD EPYC virtual machine with the server on 8 cores and 64 clients. All data was cached.
The night had two synchronous replicas, and the ledger none. Each cell has three alternating runs, in commits a second with retries included. Every answer was right.

| The night's writes | READ COMMITTED | SERIALIZABLE | Ratio |
|---|---|---|---|
| Pipelined, Zipfian | 48,033, 45,158, 45,404 | 46,887, 48,340, 43,769 | 0.98, 1.07, 0.96 |
| Pipelined, one account in 30% | 44,785, 48,381, 44,639 | 44,500, 47,192, 45,526 | 0.99, 0.98, 1.02 |
| Interactive, Zipfian | 30,576, 33,734, 30,697 | 27,686, 30,837, 26,136 | 0.91, 0.91, 0.85 |

The pipelined runs did not fill the primary's cores. It spent 7% to 15% more CPU on each commit in all three, so 0.9 is the figure to expect at saturation.

| The ledger, both SERIALIZABLE | PostgreSQL 18 | Its retries for a commit | Baton, with none | Ratio |
|---|---|---|---|---|
| Pipelined | 3,294, 3,441, 3,652 | 1.0 | 27,376, 29,794, 26,955 | 8.3, 8.7, 7.4 |
| Interactive | 2,424, 2,753, 2,524 | 2.0 | 15,181, 17,443, 15,890 | 6.3, 6.3, 6.3 |
| Interactive, one merchant | 218, 229, 224 | 37 | 2,475, 3,017, 2,646 | 11.4, 13.2, 11.8 |

**Three such short runs could not show the cost to others.** The first row's READ COMMITTED gave 45,964, 42,740 and 52,118 in a build that collects no keys, and 46,007, 50,007 and 47,186 beside open
serializable transactions. That build's other rows were 50,011, 45,485 and 50,925, and 31,365, 33,545 and 33,158, so its medians were 1% to 12% higher, with ranges that overlap.
A profile on a shared machine is finer: the new functions take 0.35% of the primary's samples while nobody watches, and 0.8% beside watchers. That leaves out their calls of `memcpy` and `malloc`.

So both builds were kept running, and took [48 turns of 2 s](../docs/performance.md#serializable-and-fresh-reads). The other build has `written_.add(span)` taken out of `Transaction::note_written`. It ran twice in each round, and differed
from itself by more than from this one. The margins are still about 3%, so it is the profile that puts the cost under that.

About 1% of the night's transactions were retried, which is one settle in ten. A hold that another had deleted between the snapshot and the lock gave 40001, and since erases do not count for
`SKIP LOCKED`, no stale read called for another attempt. Such a row is now skipped. That was not timed again.

## `SKIP LOCKED`

Recorded strictly, each worker of a queue has read the rows that the others hold, so one commit fails all the rest. Recording only the row that was taken would let two
transactions both find a queue empty and fill it, which PostgreSQL refuses. So the scan is recorded, with two exceptions. A skipped row is cut out of the range.
Erases are ignored, which covers a skipped row's index entries: a row that was not taken and is now gone cannot change the result. A row that was taken is read like any other.

## The catalog

Catalogs are cached, so their reads pass no `TreeView`. The first rule failed a writer for any schema change but one to a table that it had not used. In the history checker, which grants
and revokes all the time, 108 of 146 transactions then failed. Now the two catalogs are compared at the commit, outside the mutex, which only checks that the version is still that one.
Whatever asks for the catalog counts as reading all of it, unless it says that it wants one relation or a routine. So a new function that forgets to say costs a retry, and no anomaly.

Running every SQL case with SERIALIZABLE as the default, and again with REPEATABLE READ, showed two more needless failures. `VALIDATE CONSTRAINT` recorded its scan of the snapshot, and so failed
if anybody had written to the table since. And a schema change that backed off from a lock looked like a client's rollback to a savepoint.

## What I got wrong

All three were in what lets a lock stand in for a read, which the first model did not have. `models/serializable_locks.pml` now does. My own tests found none of them.

- [A second change of a row excused a stale read](bugs/second-change-excused-a-stale-read.md).
- [A row that was reached through an index and a lock was not recorded](bugs/locked-row-was-not-recorded.md). The one handle is not the only way to a row's bytes.
- A schema change that failed behind a savepoint, before there was a snapshot, was no read of the catalog. The generated schedules found that.

I also took a rollback to a savepoint for a whole undo, but [it leaves `currval()` alone](bugs/second-attempt-saw-the-firsts-values.md).

Needless conflicts came from reading ahead. A packed leaf came whole as columns under `LIMIT 2`, and the side tree's scan runs 256 entries ahead. The planner's samples would have conflicted with everything.

## Each protection removed once

One build had a switch for each line. The figures are how many of the 17 themes of `tests/history/test_serial_schedules.py` failed, at 400 transactions each.

| Removed | Themes | `test_serializable.py` |
|---|---|---|
| Recording a lookup, or many at once | 11, 4 | Fails |
| A scan's entries forward, backward, or its end | 4, 1, 6 | Fails |
| A leaf that came as columns | 1 | Passes |
| A stripe | 1 | Fails |
| Constraints' checks, or undone writes, after a rollback to a savepoint | 2, 1 | Fails |
| A failed insert | 4 | Fails |
| The catalog | 2 | Fails |
| "Only one read" before taking a newer version | 1 | Passes |
| The check before a snapshot moves | 17 | Fails |
| Keys of other levels' writers, of erases, or of inserts | 14, 10, 16 | Fails |
| Keys of a long run of inserts | 0 | Fails, with a line that was added for it |
| The scan of `SKIP LOCKED` | 0 | Passes. `serializable.case` fails |
| The check under the mutex | 0 | Passes. `tests/txn/serializable_test.cpp` fails |

[Under the history checker's faults](protections-removed.md#each-kind-of-read-left-unrecorded), each kind of read was left out again.

## Not done

- A transaction's first statement could start again across a schema change that it waited for. It gets 40001.
- A full scan conflicts with any change to its table. Testing the changed rows against the scan's condition would spare most of those, but needs their values as well as their keys.
- A deferrable key that was taken twice for a while conflicts with the transaction that frees it.
- The interactive night is at 0.85 to 0.91, and no one function stands out in its profile. The ledger was not timed beyond memory.
- Nothing counts retries or conflicts for an operator.
