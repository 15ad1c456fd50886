# A full primary passed its health check

**Found by** an independent tester (a model).

**How it showed.** `/health/primary` gave 200 while every write got 53100.

**Cause.** It asked only for the role and an open door.

**Fix.** It also asks the gate that writes pass, so full voters and page servers count too.

**Test.** `test_a_primary_fails_while_it_refuses_writes` in `tests/cluster/test_health.py`.

**Cost.** A balancer then drops the node, so a `DROP TABLE` to make room must go to it directly.
