# After a failed undo a session could never roll back

**Found by** an independent tester (a model).

**How it showed.** ROLLBACK TO met an absence of the page servers, somebody changed the schema, and from then on
ROLLBACK itself got 58030. The rows stayed locked.

**Cause.** Every statement first brings the session's roles up to date. That took a view, which a transaction refuses
once its undo has failed.

**Fix.** The newest committed catalog is read through a view that has none of the transaction's own changes, which it
can always give.

**Test.** `tests/cluster/test_failed_undo.py`.

**Cost.** None.
