# A READ ONLY transaction notified from stale reads

**Found by** an independent tester (a model).

**How it showed.** A listener heard a new price, and then the old one.

**Cause.** A notification counts as a write, but a `READ ONLY` transaction records no reads, and may notify.

**Fix.** If such a transaction has read a table, and tells listeners or streams of anything, it commits only if nothing has been committed since its snapshot. That alone would fail every retry on a busy node, so that role's reads are recorded from then on. At first only the session's were, and a tester saw that a retry on a new connection could starve.

**Test.** `test_a_read_only_transaction_that_tells_others_is_checked`.

**Cost.** One needless 40001 for each such role on each primary. Other `READ ONLY` transactions on the primary note which tables they use, which is one insert into a set for each. Recording all of their reads would have made every report wait for unsaved commits.
