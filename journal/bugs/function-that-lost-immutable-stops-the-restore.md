# A function that lost IMMUTABLE stopped a restore

**Found by** an independent tester (a model).

**How it showed.** An index or generated column on it was refused, and so the whole dump.

**Cause.** A function's volatility can change under its users, as in PostgreSQL. The restore defined them as new.

**Fix.** Such a function is `IMMUTABLE` until the end of the restore. Refusing the change would not have helped the dumps that exist.

**Test.** `tests/e2e/test_restore_order.py`.
