# DROP SUBSCRIPTION at a standby left the slot

**Found by** an independent tester (a model).

**How it showed.** With a PostgreSQL standby listed first, the statement succeeded in silence, and the primary kept its log without limit.

**Cause.** The standby's "no such slot" was taken for success.

**Fix.** Every listed host is asked, until the slot is gone and the primary has answered. Asking only the primary would have left a slot
that was made on a standby, as version 16 allows. With no slot found and no primary reached, the statement fails.

**Test.** `test_a_drop_that_reaches_a_standby_leaves_no_slot` in `tests/e2e/test_publishers_standbys.py`.

**Cost.** A slot on a standby that is down stays, if the primary answers.
