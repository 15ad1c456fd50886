# A function of a row type was restored too late

**Found by** an independent tester (a model).

**How it showed.** A default, index, generated column or partition key on it was refused, or silently called another overload.

**Cause.** Such functions were made with the views, after all tables and indexes.

**Fix.** All objects are made in the first transaction, in rounds. A step waits for every overload of a routine that it calls.

**Test.** `tests/e2e/test_restore_order.py`.
