# An error in a function kept every login out

**Found by** an independent tester (a model), before any release had it.

**How it showed.** A partition key's function read a column that waited, or a materialized view without rows. The upgrade failed with 55000 at every try, and the node took no logins.

**Cause.** The check of partitions ran outside the guard that the other steps have. That guard also knew only a list of errors, and a function can fail with any.

**Fix.** Every step that reads rows runs under one guard. It now lists the few errors that end a try, which are a stop, a lost lead and a conflict with a session. After any other, the part waits, or the rows count as astray.

**Test.** `test_no_error_of_a_function_keeps_logins_out` in `tests/e2e/test_generated_through_a_function.py`.
