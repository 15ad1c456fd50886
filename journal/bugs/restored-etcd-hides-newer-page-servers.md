# A restored etcd hid newer page servers

**Found by** an independent tester (a model).

**How it showed.** A node that restarted afterwards found no server for 11 shards, and `recover` saw nothing to do.

**Cause.** Running nodes ignored the old placement, but none put the newer one back.

**Fix.** Whoever finds an older version writes a successor of both: every server and copy of either, with none spare. A
plain overwrite was rejected, since a node that was long away may remember a higher version of an older truth. The write
is conditional on the cluster's id.

**Test.** `test_an_older_placement_is_mended` in `tests/cluster/test_lost_placement.py`.
