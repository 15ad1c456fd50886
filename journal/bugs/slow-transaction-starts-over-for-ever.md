# A slow transaction started over for ever

**Found by** an independent tester (a model).

**How it showed.** The publisher hung up during every try.

**Cause.** The subscriber reported only between changes.

**Fix.** A second fiber reports while it is busy, also in a lock wait. Sending the very same bytes again was the first try, and
left a stale `reply_time` on the publisher.

**Test.** `test_the_publisher_hears_from_a_subscriber_that_is_busy` in `tests/e2e/test_following.py`.
