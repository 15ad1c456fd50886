# Shared plans used up the memory for statements

**Found by** an independent tester (a model).

**How it showed.** After many different reports on a wide view, an idle node refused a 10 MB value and cursors
with 53200, until it restarted.

**Cause.** Each worker's cache limited the number of plans and the length of their text, but not the size of a
plan or of its spare executions.

**Fix.** The heap measures each plan, and each new execution over its first run. A worker keeps a fifth of the
limit divided by the workers, and drops its largest entries first. Eviction when memory runs short was
rejected: only a cache's own worker may touch it, and that worker may be idle.

**Test.** `test_shared_plans_leave_room_for_statements` in `tests/e2e/test_kept_memory.py`.

**Cost.** A plan that is larger than a worker's share is made again for each unprepared use. Not measured.
