# A restore refreshed views in UTC

**Found by** an independent tester (a model).

**How it showed.** Daily totals were those of UTC's days, and a check that all rows passed was left `NOT VALID`.

**Cause.** The settings that fix a dump's text were still in force when its expressions ran.

**Fix.** Rules and refreshes run with the restorer's own settings.

**Test.** `tests/e2e/test_restore_order.py`.
