# The advice in place of SERIALIZABLE broke a limit

**Found by** an independent tester (a model).

**How it showed.** The refusal said to use REPEATABLE READ and lock the rows that a decision rests on. Two payments that did so paid 120 under a limit of 100.

**Cause.** The second payment's snapshot is older than its lock, so it misses the first one's new row. PostgreSQL does the same.

**Fix.** The hint and the manual advise READ COMMITTED, a lock on one common row, and reading in a later statement. No page had the old advice.

**Test.** `tests/e2e/test_serializable_advice.py` follows the hint.
