# A composite with an OID could not be published

**Found by** an independent tester (a model). The first answer was only a limit in the manual.

**How it showed.** `CREATE PUBLICATION ... FOR ALL TABLES` got 0A000, so a move from PostgreSQL had no way back.

**Cause.** A change is printed from the log alone, which had no names for values inside a composite.

**Fix.** They follow the cell, as an enum's labels do. Logging those labels had read the value from the buffer that it was
growing, which is mended too.

**Test.** `tests/e2e/test_streamed_values.py`.

**Cost.** It needs cluster version 5.
