# A standalone node that lost its log's device did not use its mirror

**Found by** an independent tester (a model).

**How it showed.** It ended with "has lost its log", though the mirror had every commit.

**Cause.** Both copies of `log/control` were on that device.

**Fix.** The mirror has a copy, which stands in for one that is gone or older. It is written only from cluster version 5, since 0.4.0 would let it grow old.

**What that broke.** An independent tester (a model) started a node once before its device was mounted at `log_dir`. It made a folder under a new name, and never found the real log again, which its slot needed. The new folder now has the old one's name.

**Test.** `test_a_standalone_node_mends_it_from_the_mirror` and `test_a_slot_has_its_changes_once_the_device_is_back`.

**Cost.** On a standalone node, one more small file is replaced at each checkpoint and each new file of log.
