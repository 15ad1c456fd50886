# A dump dropped the grants on an extension's functions

**Found by** an independent tester (a model).

**How it showed.** Anyone could call a revoked `digest` after a restore.

**Cause.** The dump skipped members of extensions when it read privileges.

**Fix.** It carries their grants. A revoked language in PostgreSQL is listed. An extension's comment is still not carried.

**Test.** `tests/e2e/test_restore_order.py` and `tests/differential/test_moving_awkward_schemas.py`.
