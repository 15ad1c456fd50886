# A schema change just after the disk filled stopped every login

**Found by** an independent tester (a model).

**How it showed.** Its commit lay in a file of log that could not be made, and every new session waited for it.

**Cause.** Near a file's end, the commit went by a measure of the disk that was up to 20 ms old. A fresh measure would only narrow the gap.

**Fix.** It waits until the log has reached the next file. Only after 2 s, on a disk that has room but is far behind, did it go by the measure, until [a later fix](schema-change-outruns-a-slow-log.md).

**Test.** `SchemaChangeRoomTest.DoesNotGoByAMeasureOfTheDiskNearAFilesEnd`.

**Cost.** About one schema change in 256 pads up to 64 kB of log, and waits 5 ms more.
