# A finished portal repeated its row count

**Found by** an independent tester (a model).

**How it showed.** A second Execute of `INSERT ... RETURNING` gave `INSERT 0 3` again, where PostgreSQL gives `INSERT 0
0`.

**Cause.** The tag of a write always had the rows that it changed.

**Fix.** A write that returns rows counts those that this Execute sent, as a SELECT does.

**Test.** `EachExecuteOfAWriteCountsTheRowsThatItReturned` in `tests/pgwire/protocol_test.cpp`.

**Cost.** None.
