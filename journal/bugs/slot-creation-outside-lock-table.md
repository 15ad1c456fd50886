# Making a slot waited outside the lock table

**Found by** an independent tester (a model).

**How it showed.** It ignored `lock_timeout`, named no blocker, and a deadlock through it was never found.

**Cause.** It polled until the open writers had gone.

**Fix.** On the primary it waits for each of them in the lock table. On a replica, where no writer can wait for it, it
still polls, and obeys `lock_timeout`.

**Test.** `test_making_a_slot_waits_as_for_a_lock` in `tests/e2e/test_slots.py`.

**Cost.** None.
