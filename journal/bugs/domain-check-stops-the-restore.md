# A domain's check stopped a restore

**Found by** an independent tester (a model).

**How it showed.** A row that time had overtaken failed the last transaction, each time.

**Cause.** Domains' checks were among the comments, and never tried as `NOT VALID`.

**Fix.** They go the way of tables' checks.

**Test.** `tests/e2e/test_restore_order.py`.
