# Partitions that refer to their own table stalled a DELETE

**Found by** an independent tester (a model).

**How it showed.** Deleting 500 childless rows from 256 partitions had not ended after 40 s.

**Cause.** Each pair of the partitions' writers worked out which keys the other could reach, which is itself quadratic.

**Fix.** The planner looks at the whole statement once, and writers are no longer paired.

**Test.** `tests/e2e/test_bounded_waits.py`.
