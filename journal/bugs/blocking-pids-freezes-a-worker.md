# `pg_blocking_pids` froze a worker

**Found by** an independent tester (a model).

**How it showed.** With 2,000 waiters, the runbook's query ran for minutes past its timeout, and its worker served nobody else.

**Cause.** Each call listed all waits, which walked the queue once for each waiter. Nothing yielded between calls.

**Fix.** A listing passes each queue once, and each call yields. The query still takes time by the square of the waiters: over 2 s
for 2,000.

**Test.** `tests/e2e/test_bounded_waits.py`.
