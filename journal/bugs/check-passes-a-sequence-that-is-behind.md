# `baton check` passed a node whose sequence was behind

**Found by** an independent tester (a model).

**How it showed.** A node that had skipped only a sequence's records passed, and repeated numbers as the primary.

**Cause.** No snapshot covers a sequence, so they were left out, on the wrong guess that skipped log always has rows
too.

**Fix.** Each node's stored counters are read eight times, with the replicas brought level before each. One that never
changes must be the same everywhere.

**Test.** `test_a_node_whose_sequence_alone_is_behind_is_outvoted` in `tests/cluster/test_skipped_log.py`.
