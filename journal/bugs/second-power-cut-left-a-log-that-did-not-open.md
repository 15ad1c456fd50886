# A second power cut left a log that did not open

**Found by** `PowerCut.KeepsWhatWasSavedAndInventsNothing`, about once in a thousand runs. An auditor (a model) reproduced it with
random delays in the simulated disk, and wrote the fix and its test.

**How it showed.** "The log is damaged", at a position past every acknowledged record. Nothing was lost.

**Cause.** A power cut left the log ending exactly at a segment's boundary, with the next file not yet made. Spare files then came to
lie beyond a hole. At the next opening `erase` zeroed those through `Segments::write`, which raises the control file's `files_end`.
After a cut there, the hole looked like a lost file. Real segments are far longer than the 1.25 MB that is erased, so by reading no
real node can meet it.

**Fix.** `erase` calls `overwrite`, which promises no file. The log's own writer is now the only caller of `write`.

**Test.** `PowerCutAtASegmentsEnd` in `tests/log/power_cut_test.cpp` cuts the power at each of 60 points. It failed at 42 without the fix.
The text of the first failure was lost, so a second cause is not ruled out.

**Cost.** None.
