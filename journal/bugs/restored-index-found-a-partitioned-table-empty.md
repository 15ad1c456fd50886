# A restored index's function found a partitioned table empty

**Found by** the author (a model) of an earlier fix.

**How it showed.** Queries that used the index missed rows.

**Cause.** A partition got its indexes before it was attached, so some were built while other tables still lacked their
partitions.

**Fix.** Indexes that call functions follow all attachments. A partition's come first, and its table's is then made without
`ONLY`, which adopts them. Ordering the tables by what their functions read was rejected: a body can name anything.

**Test.** `test_an_indexs_function_reads_a_partitioned_table`, in tests/e2e/test_restored_partitions.py.
