# An event trigger stopped temporary tables on replicas

**Found by** an independent tester (a model).

**How it showed.** An audit trigger gave 25006 to `CREATE TEMP TABLE` there.

**Cause.** Nothing asked whether the node was the primary.

**Fix.** None fires in a transaction that began on a replica.

**Test.** `tests/e2e/test_rights_on_nodes.py`.
