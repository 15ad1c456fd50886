# A fresh read reused an earlier wait

**Found by** an independent tester (a model).

**How it showed.** With `baton.fresh_reads`, the second statement of a message missed an acknowledged commit. So did an unnamed statement that was bound long after it was parsed.

**Cause.** A flag said that the session had waited. It was cleared when a new text began, and handed from Parse to Bind.

**Fix.** The flag is cleared by what can make it false: a wait for the client, the end of a statement, a sleep, an advisory lock or a procedure's commit. It is tested wherever a statement takes a view. Parse and Bind that came together still share one question.

**Test.** `test_a_wait_serves_no_query_that_comes_after_a_lock` and `test_a_wait_does_not_outlast_a_wait_for_the_client`.

**Cost.** A message of n queries asks n times. Asking for every query in a function was rejected, since a function that is called for each row would take a round trip for each.
