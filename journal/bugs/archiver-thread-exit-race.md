# ThreadSanitizer ended a node that archived its log

**Found by** an independent tester (a model).

**How it showed.** `test_the_drill` under ThreadSanitizer reported a race on the state of a `std::promise`.

**Cause.** `set_value_at_thread_exit` drops its reference inside the standard library, which is not instrumented, so
nothing ordered that release after the other thread's.

**Fix.** The thread sets the value itself, and is joined once its call has ended. Only a call that hangs is detached.

**Test.** `test_the_drill` in `tests/e2e/test_backup.py`, under ThreadSanitizer.

**Cost.** None measured.
