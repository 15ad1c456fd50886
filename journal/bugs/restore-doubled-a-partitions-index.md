# A restore gave a partition its index twice

**Found by** an independent tester (a model), as a lead.

**How it showed.** The partition's owner could not run the index's function, so its index was left not valid, and a second one appeared.

**Cause.** The table's index adopted an invalid part only if building one of its own had failed too.

**Fix.** In a restore it always does.

**Test.** `test_a_partitions_invalid_index_gets_no_twin`, in `tests/e2e/test_dump_misfits.py`.
