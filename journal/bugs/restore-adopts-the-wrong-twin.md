# A restore made a partition's own index a part of its table's

**Found by** an independent tester (a model). The test of random dumps had met it, and left indexes' parents out of its comparison.

**How it showed.** A partition had a unique constraint equal to its part of the table's index. After a restore the two had changed
places, and `DROP INDEX` took the constraint.

**Cause.** A restore indexes each partition alone and then attaches it, and each of the table's indexes adopts the first equal one. The
dump listed constraints before indexes.

**Fix.** The dump lists a partition's parts in its table's order, and before its own (`cli/dump/index_order.h`). A primary key that must
follow a twin leaves `CREATE TABLE`. The server adopts by age, as PostgreSQL does; it had put a late primary key first.

Attaching by name, as `pg_dump` does, was the first plan. It needs a step for every part, and an index that is not valid until all its parts
are. That would have changed how rows that no longer fit, indexes that call functions and chosen tables are restored. An order needs no new
step, and holds in a restore into PostgreSQL too. `pg_dump`'s script was never wrong.

A dump by 0.5.0 or earlier does not say which twin was the part, so it restores as before, with both indexes.

**Test.** `tests/differential/test_twin_indexes.py` draws trees of three levels. The random dumps now compare indexes' parents too.

**Cost.** A partition whose primary key follows a twin is copied once more.
