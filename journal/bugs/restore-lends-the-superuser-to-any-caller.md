# A restore lent the superuser to any caller

**Found by** an independent tester (a model).

**How it showed.** A role that kept calling its own definer function during a restore became a superuser.

**Cause.** The first commit left functions owned by the restorer and open to all. Owners came in a second.

**Fix.** One transaction creates them, gives their owners and closes them.

**Test.** `tests/e2e/test_unfinished_restores.py`.
