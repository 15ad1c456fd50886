# A sample was drawn again after a wait

**Found by** review, before any release had it.

**How it showed.** `TABLESAMPLE BERNOULLI (10) ... FOR UPDATE` gave 12 of its 113 rows after it had waited for their writer.

**Cause.** A sample tests the hash of a row. Since [the fix for `ctid`](old-ctid-after-a-wait.md), the second look at a changed row has its new hash.

**Fix.** The second look leaves out the sample's test.

**Test.** `tests/sql/cases/write/sample_after_a_wait.case`.
