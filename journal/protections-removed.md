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
