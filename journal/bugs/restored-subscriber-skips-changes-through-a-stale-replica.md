# A stale replica hid a gap from a restored subscriber

**Found by** an independent tester (a model).

**How it showed.** It ended `following` without one payment.

**Cause.** The slot was checked as the replica had replayed it, and the stream started from the primary's.

**Fix.** The subscriber gives its position, and the publisher compares it once the stream holds the slot. Asking over a second
connection broke roles with `CONNECTION LIMIT 1`.

**Test.** `test_a_slot_that_is_further_on_than_it_looked_is_refused` in `tests/cluster/test_subscriptions_after_faults.py`.

**Cost.** A short second connection when a stream from a replica of 0.4.0 starts.
