# A restore refreshed materialized views out of order

**Found by** an independent tester (a model).

**How it showed.** A view had other rows, if its function read a later view and handled errors.

**Cause.** The order was found by trying until 55000 stopped, and the handler hid that.

**Fix.** Refreshes follow the names in views and in bodies. A name that a body puts together as it runs is still found only by its error.

**Test.** `tests/e2e/test_restore_order.py`.
