# FATAL followed a saved commit before ReadyForQuery

**Found by** an independent tester (a model).

**How it showed.** A session had been sent the tag of a procedure that committed, and was ended before its Sync came. It
got 57P01, which a driver gives as the statement's outcome. So did a plain `COMMIT`.

**Cause.** An effect counted as told once its tag had left.

**Fix.** It counts as untold until ReadyForQuery is written or the next statement begins. Until then the connection
closes with no message.

**Test.** `tests/e2e/test_end_before_sync.py`.
