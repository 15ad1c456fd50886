# A dump without rows filled materialized views

**Found by** an independent tester (a model).

**How it showed.** They answered from empty tables, in place of 55000.

**Cause.** `--schema-only` dropped the parts and kept the refreshes.

**Fix.** It drops both.

**Test.** `tests/e2e/test_restore_order.py`.
