# A fresh read reused an earlier wait

**Found by** an independent tester (a model).

**How it showed.** With `baton.fresh_reads`, the second statement of a message missed an acknowledged commit. So did an unnamed statement that was bound long after it was parsed.

**Cause.** A flag said that the session had waited. It was cleared when a new text began, and handed from Parse to Bind.

**Fix.** The flag is cleared by what can make it false: a wait for the client, the end of a statement, a sleep, an advisory lock or a procedure's commit. It is tested wherever a statement takes a view. Parse and Bind that came together still share one question.

**Test.** `test_a_wait_serves_no_query_that_comes_after_a_lock` and `test_a_wait_does_not_outlast_a_wait_for_the_client`.

A second tester's leads were of a setting that is turned on while a statement runs. A `STABLE` function after `set_config()`, and a procedure under a SERIALIZABLE default, read the older snapshot with no error.
Each query of a routine now compares its snapshot with the position that the step's first answer gave, and gets 0A000 if it is older. A kept plan of `RETURN f()` took no view, and so ran the old body of `f`.
Turning the setting on in a routine now waits at once. See `test_no_routine_reads_a_snapshot_from_before_it_was_turned_on` and `test_a_kept_plan_calls_no_function_without_asking`.

**Cost.** A message of n queries asks n times. Asking for every query in a function was rejected, since a function that is called for each row would take a round trip for each.
