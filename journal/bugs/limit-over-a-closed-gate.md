# A LIMIT over a false condition ended the node

**Found by** an independent tester (a model).

**How it showed.** A `SELECT` with `LIMIT`, a key range from parameters, and a condition that was false for the whole
statement ended any node with SIGSEGV.

**Cause.** `Limit` tells its input how many rows it wants. A closed `Gate` passed that to a step that it had never
started, which had not chosen its index yet.

**Fix.** A closed gate passes nothing on. The other steps that pass a limit on always start their inputs.

Three checks that a mistake in one statement's plan could trip now fail that statement with XX000 and leave the node
running: a column that a step lacks, a `numeric` of the wrong scale, and a NULL in a key that cannot hold one. No
statement is known to reach them.

**Test.** `tests/sql/cases/query/limit_over_nothing.case`, and the differential workload `limits_over_nothing`.

**Cost.** None.
