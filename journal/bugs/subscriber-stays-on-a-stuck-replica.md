# A subscriber stayed on a replica whose disk was full or hung

**Found by** an independent tester (a model).

**How it showed.** The cluster committed on, and the subscriber said `following` and got nothing, though it listed two sound hosts.

**Cause.** A stream ended only if its node could not reach the primary. This one could, and took no log all the same.

**Fix.** Each renewal of the slot's claim brings the primary's position. A stream ends with 08006 once its node's log has stood still
behind that for 30 s. None starts on such a node either, since a subscriber moves on only from a host that cannot start one.

**Test.** `tests/cluster/test_stream_from_a_stuck_replica.py`.
