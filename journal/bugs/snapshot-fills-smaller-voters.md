# A forgotten snapshot filled smaller voters

**Found by** an independent tester (a model).

**How it showed.** With synchronous replicas on smaller disks than the primary's, one idle snapshot filled them, and
writes stopped while it lived on.

**Cause.** The retention limit was worked out from the primary's disk alone.

**Fix.** It is now the least over the primary, the synchronous replicas and the page servers, each for its share
([why](../retention-limit.md)). Slots follow the same rule. How long a version page stays open follows the limit as that
changes, and a voter that is short of room stops keeping the primary's old log for absent replicas.

**Test.** `test_a_forgotten_snapshot_is_ended_before_it_fills_a_smaller_voter` in `tests/cluster/test_room.py`.

**Cost.** A snapshot or a slot lasts only as long as the smallest of those disks allows.
