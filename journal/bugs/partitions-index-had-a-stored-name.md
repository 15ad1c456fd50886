# A partition's index was named after its function's OID

**Found by** `test_what_is_dumped_restores`, in an error's text.

**How it showed.** It was called `t_routine#16429_idx`.

**Cause.** It is made from its table's stored text.

**Fix.** The function's name is looked up. Indexes that exist keep theirs.

**Test.** `test_a_partitions_index_is_named_after_its_function`, in tests/e2e/test_restored_partitions.py.
