# The wrong listener was disconnected

**Found by** an independent tester (a model).

**How it showed.** Two listeners stopped reading with 16 MB each. A third, which was 1.6 MB behind, was ended.

**Cause.** A session took its whole queue before it sent any. Those bytes still counted, but the hub chose by the queues.

**Fix.** A session takes one notification at a time.

**Test.** `test_listeners_that_stop_reading_are_ended_before_one_that_keeps_up` in `tests/e2e/test_notifications.py`.
