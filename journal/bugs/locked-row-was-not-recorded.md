# A row that was reached through an index and a lock was not recorded as read

**Found by** an independent tester, before any release had it.

**How it showed.** A serializable `ON CONFLICT (a unique column) DO UPDATE` was refused by a check, and its handler stored "declined". Another transaction reset the row
if nothing had been declined. Both committed. A child that `ON DELETE SET NULL` reached by an index did the same. Such upserts also got 40001 whenever they waited.

**Cause.** I took `TreeView` for the only way to a row's bytes. A lock gives them too. That is safe while the lock is held, but the handler's rollback freed it.
And a statement is tried again only if one of its recorded reads is stale.

**Fix.** `RowAccess` records each row that it locks, or looks at and does not write, as read under a lock.

**Test.** "a row that an index led to" and "upserts by a unique column" in `tests/e2e/test_serializable.py`.
