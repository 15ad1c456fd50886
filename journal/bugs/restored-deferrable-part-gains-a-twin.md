# A partition's deferrable key gained an immediate twin

**Found by** an independent tester (a model).

**How it showed.** After a move from PostgreSQL, a transaction that swapped two keys in a partition got 23505. Neither the dump nor the restore had said a word.

**Cause.** PostgreSQL 15 and 18 ignore timing when a table's key adopts a partition's. Baton does not, so it made a second key beside the deferrable one.

**Fix.** The dump lists such a key among what it cannot carry. If it is left out, the partition gets its table's key alone.

**Rejected.** Adopting as PostgreSQL does. A key that the table declares immediate would then have duplicates for a while, which foreign keys and `ON CONFLICT` must not meet.

**Test.** `tests/differential/test_twin_indexes.py`.
