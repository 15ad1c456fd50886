# A dump taken beside a restore could not be restored

**Found by** an independent tester (a model).

**How it showed.** `schema "baton_restore" already exists`.

**Cause.** The dump had the other restore's record.

**Fix.** No choice includes that schema, in a dump or in a restore.

**Test.** `tests/e2e/test_unfinished_restores.py`.
