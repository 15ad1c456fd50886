# A partition's check with the name of its table's key stopped a restore

**Found by** an independent tester (a model).

**How it showed.** The check was refused as a duplicate.

**Cause.** The partition's copy of the foreign key had taken the name first.

**Fix.** Checks come before foreign keys.

**Test.** `tests/e2e/test_restore_order.py`.
