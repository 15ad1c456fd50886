# A listener went deaf after a failed COPY

**Found by** an independent tester (a model).

**How it showed.** A worker handled a COPY's error and waited for its next job. No notification came until its next query.

**Cause.** Only the wait after ReadyForQuery sent notifications. The rest of the COPY's data ended that wait, and no ReadyForQuery
follows it.

**Fix.** Every wait for a message sends them, if no transaction is open. The idle timeouts still start only at ReadyForQuery.

**Test.** `test_the_rest_of_a_failed_copy_leaves_a_listener_listening` in `tests/e2e/test_notifications.py`.
