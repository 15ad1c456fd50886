# A delete that waited for cleanup kept its statement's memory

**Found by** an independent tester (a model), who tried to break the brake.

**How it showed.** On a node of 64 MB, a delete by a list of 10,000 ids had committed and waited for cleanup. A query of the same size waited 29 s for memory and got 53200. The wait also ignored `statement_timeout`.

**Cause.** The wait was inside the commit, where the statement's tree is still held.

**Fix.** A commit only notes its debt. A session that holds a long text pays just before it is ready for the next query, and others pay at once. The wait is no longer than `statement_timeout`.

**Test.** `CleanupDebtTest.ALongDeleteWaitsOnlyOnceItsMemoryIsFree`.
