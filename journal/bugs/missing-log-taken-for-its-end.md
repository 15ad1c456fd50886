# A short or missing log file was taken for the log's end

**Found by** an independent tester (a model).

**How it showed**: A killed standalone node whose newest log file had been cut or removed opened with no
warning, and without up to a second of acknowledged commits.

**Cause**: Such a file read as zeros, with no seal, which is also what a torn write leaves.

**Fix**: Files always have their full size, and the control file now says how far they have been made, before
one is written to. If the record at the end could lie in a part that is gone, and no seal shows that the log
ended there, that is damage: a cluster mends it, and a standalone node does not open. Requiring a seal at
every end would refuse real torn writes.

**Test**: `UnnotedLog.AShortOrMissingLastFileIsNotItsEnd` and
`UnnotedLog.AFileThatIsCutAfterTheSealHasLostNothing`.

**Cost**: Version 2 of the control file, and up to one more write of it for each segment. A primary's
housekeeper does that ahead of the commits. Not measured.
