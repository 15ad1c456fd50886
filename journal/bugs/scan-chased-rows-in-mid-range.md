# A scan chased new rows in the middle of its range

**Found by** an independent tester (a model).

**How it showed.** On a busy replica, no scan of a queue keyed by tenant ended for 40 s.

**Cause.** Rows were added ahead of the scan faster than it passed them. The earlier fix only cut off the end of the range.

**Fix.** After 16 leaves that show nothing, a second scan comes from the far end, one leaf for every four. It passes the place of the inserts at once. When the two meet, the first jumps to the nearest row that the second saw.

**Test.** `OldSnapshotTest.AScanEndsThoughRowsAreAddedInTheMiddleOfItsRange`, in both directions.

**Cost.** A long gap of newer rows costs up to a quarter more leaves. A chased scan may have to read the rest of its range, even under a `LIMIT`.

**Wrong guess.** Not yielding for longer and longer does not converge: when 300 scans all do so, each round lets the writer gain as much.
