# A transaction that a lock took ahead of its snapshot showed two states

**Found by** an independent tester (a model).

**How it showed.** A serializable reader waited for a marker row, saw its new value, and then read the old partitions of a table that the same commit had changed. Another exported a snapshot without the row that it had just locked. A third got 23503 for a parent that the locked row named.

**Cause.** A transaction that takes a newer row is ahead until its snapshot moves, and that cannot move past a schema change or under a cursor. Only rows were checked meanwhile, and only before rows and tags. A foreign key's look for its parent counted as protected by a lock, though an absent row has none.

**Fix.** `require_one_state()` also compares definitions. It is called in the one way to the client, so notices and `COPY` pass it, and for every error. An error gives 40001 after any schema change, since it may rest on a name that is absent. Exporting or showing the snapshot gives 40001, which a retry of the statement can cure. A key that a check does not find in the snapshot counts as read. [The design](../one-state.md) has the options.

**Test.** `tests/e2e/test_serializable_ahead.py`.

**Cost.** While a transaction is ahead, each batch of rows is checked once more. After another's schema change, the two catalogs are compared once for each relation that it comes to use.
