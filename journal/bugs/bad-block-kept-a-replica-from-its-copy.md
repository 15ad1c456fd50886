# A bad block in old log kept a replica from its copy

**Found by** an independent tester (a model).

**How it showed.** A replica with `log_dir` began a copy four times a second, without end.

**Cause.** It first keeps its uncompared log, by copying whole files from the other device, and one block gave EIO.

**Fix.** That copy has zeros for blocks that cannot be read, and the log names each. Setting all data aside copies in the same way.

**Test.** `test_histories_out_of_reach.py::test_a_bad_block_in_that_log_does_not_stop_the_copy`.
