# Indexes kept the results of functions that had been corrected

**Found by** an independent tester (a model).

**How it showed.** After 0.1.0's folder was opened by 0.2.0, an index on `width_bucket` or a regular expression, or one
that held a large `pg_lsn`, missed rows. Old rows could not be deleted, and a unique index let a duplicate in.

**Cause.** A release changed what immutable functions give and how a key is ordered, and nothing looked at what had been
stored.

**Fix.** `sql/ddl/corrections.cpp` lists what was corrected, and under which format of shapes. At its start a primary
rebuilds the indexes, recomputes the generated columns and validates the checks that the list concerns, and logins wait
on every node until its snapshots have no such table. A snapshot from before that cannot be imported. A shape of 0.2.0
may still describe an index of 0.1.0, so both get the whole list.

Where rows no longer fit, they stay, and the index or check is marked as not valid, with a warning. Refusing to open was
rejected, since only an open node lets anyone mend them. Holding back only the statements on such a table was rejected
too: foreign keys, COPY and schema changes each reach a table by their own way.

**Test.** `tests/formats/test_upgrade.py`, on folders that 0.1.0 and 0.2.0 made. A cluster's upgrade was run by hand.

**Cost.** Shapes have format 3. The first start keeps clients waiting for as long as the rebuilds take, and needs room
for the new trees. Not measured.
