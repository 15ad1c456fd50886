# A commit inside a statement swallowed its cancel or timeout

**Found by** an independent tester (a model).

**How it showed.** A statement that emitted non-transactional messages ran on through `statement_timeout` and
twenty cancels.

**Cause.** Each message is a commit. An interrupt that came during its wait was dropped once the commit turned
out to be saved.

**Fix.** The interrupt is made pending again, so it stops whatever runs next. After a statement's last commit
nothing looks at it ([why](cancel-after-commit.md)). CREATE INDEX CONCURRENTLY had the same fault. Nothing looked within a batch of rows
either, which the tester's script showed again once cancels were put off for a second after a message. So each message now looks first.

**Test.** `tests/pgwire/session_steps_test.cpp`, `ACancelDuringOneOfAStatementsOwnCommitsStopsThatStatement` and
`ACancelThatWasPutOffStopsTheNextMessageOfABatch`.

**Cost.** None.
