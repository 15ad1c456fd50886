# A trigger took a subscription's change for a local one

**Found by** an independent tester (a model), as a lead.

**How it showed.** `session_replication_role` read `origin` in a trigger with `ENABLE ALWAYS`, where PostgreSQL gives `replica`.

**Cause.** The setting has one value for clients, and a subscription's session had that too.

**Fix.** That session reports `replica`.

**Test.** `test_a_trigger_can_tell_that_a_subscription_has_fired_it` in `tests/e2e/test_following.py`.
