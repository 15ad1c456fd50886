# `pg_blocking_pids` named one session twice

**Found by** an independent tester (a model).

**How it showed.** `test_making_a_slot_waits_as_for_a_lock` never saw the one blocker that it expects.

**Cause.** Since f4c80f9 a writer can have two holds on one lock, and the list had an entry for each hold.

**Fix.** `LockTable::list_waits` names each blocker once.

**Test.** That test, in `tests/e2e/test_slots.py`.

**Cost.** None: only the views of locks call it.
