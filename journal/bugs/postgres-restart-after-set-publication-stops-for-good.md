# A restart after SET PUBLICATION stopped a subscription

**Found by** an independent tester (a model).

**How it showed.** It got 42704 for a publication that existed.

**Cause.** A restart puts PostgreSQL's slot back. The [check of its history](stop-for-a-lost-commit-lifts-itself.md) then read
from the slot, which was older than the publication.

**Fix.** Only the last transaction is asked for again.

**Test.** `test_a_restart_after_changing_the_publication_stops_nothing` in `tests/e2e/test_changing_subscriptions.py`.
