# A test went on before the node that it paused had stopped

**Found by** `test_a_primary_whose_machine_was_suspended_answers_nothing_stale`, in one of three full runs.

**How it showed.** The test paused the primary, committed "on its successor", and expected the sleeper to refuse a
read. It answered. The logs show no election, so the sleeper itself had taken the commit.

**Cause.** The harness's, not Baton's. `kill` returns once SIGSTOP is queued. Linux wakes the main thread to take it, and
the other threads work on until that one has had a core. A node's commit threads have a higher priority than its main
thread. With that thread made to compete for its core, the stop came up to 71 ms late, which is enough for
`baton status` and one `psql`. The failed run itself was not reproduced.

**Fix.** `paused` waits until the main thread has stopped, by when every other thread has been told to. Four tests
that sent the signal themselves now use it.

**Test.** `tests/e2e/test_harness.py`.

**Cost.** None.
