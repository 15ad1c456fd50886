# Each protection removed once

A test of a race proves little until it has been seen to fail. Each line below is one edit to the engine,
built and run against the matching tests in `tests/txn`, then reverted. All 23 were caught at the first
try. The Spin models carry their own broken variants, which `models/check.sh` runs every time.

| Protection removed | Test that failed | How |
|---|---|---|
| Horizon scan holds one shard at a time, floor set afterwards | `AnImportRacingTheExportersEndAndTheHorizonIsExactOrRefused` | a CHECK stops the process |
| Pin below the floor accepted | `BadTokensAreRefusedWithTheCause` and 1 more | assertion |
| Import not confirmed by the primary | `AReplicaRefusesAnImportThatThePrimaryCannotConfirm` | assertion |
| Replay does not revoke pins at a floor record | `WithoutFeedbackAReaderIsRevokedWhereverItIsParked` and 1 more | a CHECK stops the process |
| Scan checks its pin before copying, not after | `WithoutFeedbackAReaderIsRevokedWhereverItIsParked` | assertion |
| Version walk does not check its pin | `WithoutFeedbackAReaderIsRevokedWhereverItIsParked` | a CHECK stops the process |
| Replica holds ignored by the horizon | `AnImporterOutlivesTheExporterOnAnyNode` and 1 more | assertion |
| Parent not validated after the child's guard | `AScanParkedAtAnyStepSurvivesMergesReuseAndSplits` and 3 more | assertion |
| Leaf copy not validated | `AScanParkedAtAnyStepSurvivesMergesReuseAndSplits` and 1 more | assertion |
| Scan takes a whole leaf instead of resuming at its key | `AScanStartedBetweenTwoPagesOfOneRecordIsExact` and 1 more | assertion |
| Replay latches one page at a time | `AScanStartedBetweenTwoPagesOfOneRecordIsExact` and 1 more | assertion |
| Readers' snapshots use the appended position | `ReadersSeeACommitOnlyOnceItIsSaved` and 5 more | assertion |
| Statements after a lock read at the saved position | `StatementsAfterALockSeeCommitsWhoseLocksAreGone` | assertion |
| Constraint checks and DDL read at the saved position | `StatementsAfterALockSeeCommitsWhoseLocksAreGone` and 1 more | assertion |
| No dependency on a visible unsaved commit | `TheNextHolderRunsAtOnceAndOnlyItsRowCountMayGoEarly` and 2 more | assertion |
| Every row count goes early | `ACountThatRestsOnAnUnsavedInsertOrDeleteWaits` | assertion |
| No dependency after a re-check or a 40001 | `ARecheckAdvancesOnlyThatRow` and 1 more | assertion |
| A transaction that wrote nothing ends without waiting | `StatementsAfterALockSeeCommitsWhoseLocksAreGone` | assertion |
| REPEATABLE READ advances to the newer row | `ASerializationFailureOverAnUnsavedCommitWaits` and 1 more | assertion |
| A cancelled commit wait reports success | `ACancelledCommitIsNeitherSuccessNorFailure` | assertion |
| Dead leaf noted without its latch | `AnInsertJustBeforeALeafIsNotedAsDeadIsStillFound` | assertion |
| Inserts do not cut dead ranges | `DeadRowsAtAQueuesHeadDoNotSlowNewScans` | assertion |
| A restored tombstone is not queued again | `ATombstoneThatARollbackRestoredIsCleanedUp` | assertion |

## What we learnt

- The first line is PostgreSQL's import race in our code. The reader did not get a wrong row: it stopped
  at the CHECK that a needed version exists. A *deleted* row has no such second line of defence, as its
  tombstone is simply gone, so the lock is what matters.
- "Replay latches one page at a time" is not caught by parking a scan and replaying past it, nor by
  scanning between records. It needs a scan that *starts* between two pages of one record, which is why
  that third test exists.
- "Scan takes a whole leaf" was caught only by that same test. The parked scans missed it, because their
  log merges and then splits back to nearly the same fences.

## Each kind of read left unrecorded

A [serializable writer](serializable.md) must record all that it reads. One build had a switch at each place that does, and the history checker ran with one switch on at a time:

    BATON_DEBUG_PACKING=1 tests/history/run_history.py local --out h --seed 1 --seconds 30 --nodes 4 --processes 2 \
        --pgbench-scale 1 --pgbench-rate 200 --faults kill_primary,pause_primary,switchover,restart_replica

As it was, in runs of 20 s with packing on only for the two kinds of columns, it found a cycle for 5 of the 14. It now does for all, and none with no switch on.

| Left out | In | Before | Now, by |
|---|---|---|---|
| A lookup | `TreeView::read` | Found | A key that is absent |
| Many at once | `TreeView::read_many` | Found | `BETWEEN` two keys |
| A scan's entries, forward | `ScanRecord::pass_through` | Found | A whole table |
| The same, backward | The same | Found | `max()` |
| A scan's end | `ScanRecord::pass_the_rest` | Found | A range that is empty |
| A leaf that came as columns | `ScanRecord::pass_below` | No | A first sum of a quiet table |
| A cached stripe | `Stripes::if_steady` | No | Its sixth sum |
| Checks, after a rollback to a savepoint | `Validator::note_locks_lost` | No | An upsert that failed |
| Writes that were undone | The same | No | An insert that was rolled back |
| A row that an index led to and that was locked | `RowAccess::note_read_under_lock` | No | An upsert that failed |
| An insert that failed | `Transaction::note_insert` | No | A key that was then moved |
| A scan with `SKIP LOCKED` | `TreeView::records_reads` | No | A range that is empty, in 60 s |
| The row that it took | `Transaction::lock` | No | A row that was then moved, in 60 s |
| The catalog | `Session::check_schema_reads` | No | A view that was replaced |

Indexes, inverted indexes, wide values, functions and parallel scans have no recording of their own, and go through those places.

The workload lacked most of these reads, and the others seldom met a commit in time. So a client now takes each way of reading in turn, has a second session change what it read, and tries to commit.
That found 9 of the 14 in 20 s. Columns needed a table that nobody else writes, since a leaf with a recent writer is read as rows. The upsert needed a table with no wide value, probably since reading that was recorded and hid the omission.

The table is of runs made while the workload grew, and it was not run through again at the end. One run can miss a kind: the checker's own grants and schema changes fail many of these
transactions for another reason. The row that `SKIP LOCKED` took was missed in 30 s. Undone writes were missed in 30 s and in 60, and so got a second way of reading.
