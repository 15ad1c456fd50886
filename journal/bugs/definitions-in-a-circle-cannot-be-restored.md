# Definitions in a circle could not be restored

**Found by** an independent tester (a model).

**How it showed.** A domain whose default returned the domain, or a view over a function that returned its rows, made the restore refuse
everything.

**Cause.** Each was one statement that needed the other.

**Fix.** A domain's default is a later `ALTER`. A view or routine on a circle is first made bare, and then replaced. For that the dump
records each view's columns. A dump that 0.4.0 made lacks those, so its circle through a view is still refused.

**Test.** `tests/e2e/test_restore_order.py`.
