# A subscription stayed on a standby that could not serve it

**Found by** an independent tester (a model).

**How it showed.** One lost connection left it stopped beside a healthy primary.

**Cause.** An error that may pass turned the list of hosts, and no other error turned it on.

**Fix.** The list turns only when a stream cannot start, and then any error of a later host turns it on.

**Test.** `test_it_comes_back_to_the_first_host` in `tests/e2e/test_changing_subscriptions.py`.
