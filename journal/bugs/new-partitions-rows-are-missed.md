# A subscriber of PostgreSQL missed rows that a new partition gained or lost

**Found by** an independent tester (a model).

**How it showed.** The state was `following`, and the table differed. Either the transaction that made a partition had filled and truncated it,
or a table was loaded after its attacher had taken an ID, and an older transaction then wrote to it.

**Cause.** Both were judged by the catalog and by transaction IDs, which are the same as in a harmless past.

**Fix.** [The partition's rows are counted](../source-fingerprints.md#counting-a-new-partition), and the stream must give as many within its bounds.

**Test.** `tests/e2e/test_new_partitions.py`, and the generator's `load_new_partition` and `add_loaded_partition`.

**Cost.** One scan of such a partition there, and its bounds for each insert and delete until the stream has passed that.
