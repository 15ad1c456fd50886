# A restore ran a check before its owner had its rights

**Found by** an independent tester (a model).

**How it showed.** A check got "permission denied for schema", so a sound dump never restored.

**Cause.** That of [the withheld schema](restore-withholds-a-schemas-grants.md).

**Fix.** The same.

**Test.** `tests/e2e/test_restore_order.py`.
