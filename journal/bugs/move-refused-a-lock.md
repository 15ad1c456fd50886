# A background move made `LOCK TABLE ... NOWAIT` fail

**Found by** a tester, in 6% of a lone client's locks.

**Cause.** Each step of a move holds the table as any writer does. So a schema change with a short `lock_timeout` could fail too.

**Fix.** A step begins only while nobody asks for such a lock, and whoever asks lets it end first, for up to a second. The bound is there because the deadlock search cannot see that wait.

**Test.** `tests/e2e/test_side_tree.py`.
