# A scan chased new rows in the middle of its range

**Found by** an independent tester (a model).

**How it showed.** On a busy replica, no scan of a queue keyed by tenant ended for 40 s.

**Cause.** Rows were added ahead of the scan faster than it passed them. The earlier fix only cut off the end of the range.

**Fix.** After 16 leaves that show nothing, a second scan comes from the far end, one leaf for every four. It passes the place of the inserts at once. When the two meet, the first jumps to the nearest row that the second saw.

**Test.** `OldSnapshotTest.AScanEndsThoughRowsAreAddedInTheMiddleOfItsRange`, in both directions.

**Cost.** A long gap of newer rows costs up to a quarter more leaves. A chased scan may have to read the rest of its range, even under a `LIMIT`.

**Wrong guess.** Not yielding for longer and longer does not converge: when 300 scans all do so, each round lets the writer gain as much.

**Still open.** In its test the scan now ends, but it still reads the rows that were added before it found the gap. In the tester's load, 300 scans on one core each had
seconds of a fast writer's rows to pass, and none ended within 40 s. With the new rows at the end of the range, only a few ended for 20 s.
A cure needs what one scan learns of a gap to serve scans with other snapshots. `tests/known_issues/test_scans_of_busy_queues.py` shows it.
