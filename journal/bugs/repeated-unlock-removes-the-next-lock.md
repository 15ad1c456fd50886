# A repeated unlock removed the next holder's lock

**Found by** an independent tester (a model).

**How it showed.** A backup that had waited its turn failed at its end.

**Cause.** The `DELETE` had no condition, and was repeated when its answer was lost.

**Fix.** It has a condition, and is sent once, since a store need honour conditions only on writes. If it
fails, a conditional write marks the lock as free.

**Test.** `test_giving_up_the_lock_never_removes_the_next_one`, in tests/e2e/test_unreliable_store.py.
