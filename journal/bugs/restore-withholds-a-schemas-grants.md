# A restore withheld a schema from its owner

**Found by** an independent tester (a model).

**How it showed.** An index got "permission denied for schema", each time.

**Cause.** A function that returned a table's rows put off its schema's owner and grants until the end.

**Fix.** Users' functions run only once every owner and grant is in place: see [the stages of a restore](../restore-stages.md).

**Test.** `tests/e2e/test_restore_order.py`.
