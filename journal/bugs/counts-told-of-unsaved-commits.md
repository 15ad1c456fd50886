# An update that did not fail told of an unsaved commit

**Found by** reading, while letting counts leave early under constraints.

**How it showed.** A saved balance is 0, and a commit that is not yet saved has made it 77. `UPDATE a SET n = 77 / balance WHERE id = 1` answered `UPDATE 1` at once,
though at the saved position it fails. If the primary then died, its client knew of a commit that never happened. Its own transaction could not commit.
`NOT NULL`, a unique column and a trigger's `WHEN` went the same way.

**Cause.** The count of an update by key was taken to tell only that the row exists, unless the table had checks or foreign keys.

**Fix.** The statement is [tried on the saved version](../counts-under-constraints.md) too, and waits unless it gives the same there.

**Test.** `tests/pgwire/early_count_test.cpp`, `models/early_count.pml`, and `tests/history/audit/payments.py`.
