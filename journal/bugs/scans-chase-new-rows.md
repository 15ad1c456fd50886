# Scans of a growing table never ended on a replica that was short of CPU

**Found by** a developer (a model), who tried a limit that the journal admitted.

**How it showed.** A replica on one core of a busy machine ran 300 scans of a queue of 30,000 rows, of which 80,000 a second were replaced. From the 10th second to the 70th, none ended.

**Cause.** A scan went on to the tree's last leaf. Rows were added faster than its share of the core could pass them, though it could see none.

**Fix.** After 16 leaves in a row that give nothing, a scan that has met newer rows looks up its range's last key in its own direction, and ends there. In the same run 3 to 10 scans then ended each second.

**Test.** `OldSnapshotTest.AScanEndsThoughRowsAreAddedFasterThanItPassesThem`, and `ABackwardScanEndsThoughRowsAreAddedBelowIt`. At first only forward scans had the bound, and a
queue with falling keys, read in descending order, hung in the same way.

**Cost.** One more leaf for such a scan.

**What is left.** Those scans took up to 40 s on average, since each still passes the rows that came before its look. A scan that meets a growing run of keys in the middle of its range
has no such bound, and that was not tried. It would have to find the run's end by bisection, and remember the gap after it.
