# A lock's holder waited for memory behind its own waiters

**Found by** an independent tester (a model), trying [the fix for deep stacks](deep-stacks-escape-memory.md), which made it easier to reach.

**How it showed.** With 128 MB, 200 sessions wanted one row from five calls deep. A small statement of the row's holder then took over 3 s.

**Cause.** The heap's queue serves the oldest first. Each older session used its turn to reach the lock, and kept its memory there.

**Fix.** The lock table counts each session's holds that have a queue. While it has one, a session may borrow from a reserve of 8 MB without a turn.

Two simpler ways lost on paper. Sharing monitoring's reserve would let holders shut the operator out. Giving holders the first turn would let a hot row starve every report.

**Test.** `tests/e2e/test_holder_waits_for_memory.py`, for written rows, shared rows and advisory locks.

**Cost.** The heap can pass its limit by 8 MB more, and a contended lock costs two atomic additions, which were not measured. A holder that needs more than the reserve has left still takes its turn.
